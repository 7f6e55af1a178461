package org.nearwatch.runtime;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.nearwatch.core.cluster.Keys;

/** Makes a cluster's {@link Keys}. The authority's own key is never stored, so it cannot leak. */
public final class KeyMaker {
  /** Long, since nothing renews certificates, and an expired one would stop the cluster. */
  private static final Duration LIFE = Duration.ofDays(3650);

  private static final X500Name AUTHORITY = new X500Name("CN=Nearwatch cluster authority");

  private final SecureRandom random = new SecureRandom();
  private final KeyPair authority = newPair();

  private KeyMaker() throws GeneralSecurityException {}

  /** Makes the folder, which must be new, with an API certificate for these names or addresses. */
  public static Keys make(Path folder, Collection<String> apiHosts) throws IOException {
    Path parent = Durably.createDirectories(folder.toAbsolutePath().resolve("..").normalize());
    Files.createDirectory(folder, OwnerOnly.FOLDER);
    Keys keys = new Keys(folder);
    try {
      new KeyMaker().fill(keys, apiHosts);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("this JDK cannot make EC certificates", e);
    }
    Durably.sync(folder);
    Durably.sync(parent);
    return keys;
  }

  private void fill(Keys keys, Collection<String> apiHosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    sign(
        keys.authority(),
        draft(AUTHORITY, authority)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    issue(
        "node",
        keys.nodeCertificate(),
        keys.nodeKey(),
        List.of(Keys.NODE_NAME),
        KeyPurposeId.id_kp_serverAuth,
        KeyPurposeId.id_kp_clientAuth);
    issue("API", keys.apiCertificate(), keys.apiKey(), apiHosts, KeyPurposeId.id_kp_serverAuth);
    for (String kind : List.of("post", "subscribe", "list", "changes", "scrape", "operate")) {
      byte[] token = new byte[24];
      random.nextBytes(token);
      write(keys.tokens(kind), "nw" + Base64.getUrlEncoder().encodeToString(token) + "\n");
    }
  }

  private void issue(
      String use, Path certificate, Path key, Collection<String> hosts, KeyPurposeId... purposes)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair pair = newPair();
    GeneralName[] names = hosts.stream().map(KeyMaker::name).toArray(GeneralName[]::new);
    sign(
        certificate,
        draft(new X500Name("CN=Nearwatch " + use), pair)
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)));
    write(key, pem(new JcaPKCS8Generator(pair.getPrivate(), null)));
  }

  private static GeneralName name(String host) {
    return new GeneralName(
        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private X509v3CertificateBuilder draft(X500Name subject, KeyPair pair)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils ids = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY,
            new BigInteger(120, random),
            Date.from(now.minus(Duration.ofDays(2))),
            Date.from(now.plus(LIFE)),
            subject,
            pair.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(pair.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            ids.createAuthorityKeyIdentifier(authority.getPublic()));
  }

  private void sign(Path file, X509v3CertificateBuilder draft)
      throws IOException, OperatorCreationException {
    JcaContentSignerBuilder signer = new JcaContentSignerBuilder("SHA256withECDSA");
    write(file, pem(draft.build(signer.build(authority.getPrivate()))));
  }

  private static KeyPair newPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    return generator.generateKeyPair();
  }

  private static String pem(Object content) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter out = new JcaPEMWriter(text)) {
      out.writeObject(content);
    }
    return text.toString();
  }

  private static void write(Path file, String text) throws IOException {
    Files.createFile(file, OwnerOnly.FILE);
    Durably.sync(Files.writeString(file, text));
  }
}
