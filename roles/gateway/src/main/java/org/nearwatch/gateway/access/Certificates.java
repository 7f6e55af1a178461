package org.nearwatch.gateway.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.Role;

/** Reads the certificates of a key folder. */
public final class Certificates {
  private Certificates() {}

  /** When the first of those that a node shows stops working. Nothing renews them. */
  public static Instant firstEnd(Keys keys, Role role) throws IOException {
    Instant end = read(keys.nodeCertificate()).getNotAfter().toInstant();
    return role == Role.GATEWAY
        ? Collections.min(List.of(end, read(keys.apiCertificate()).getNotAfter().toInstant()))
        : end;
  }

  /** The first certificate in a PEM file, which may have other text and blocks before it. */
  public static X509Certificate read(Path file) throws IOException {
    String text = Files.readString(file, ISO_8859_1);
    String chain = text.substring(Math.max(0, text.indexOf("-----BEGIN CERTIFICATE")));
    try (var pem = new ByteArrayInputStream(chain.getBytes(ISO_8859_1))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
    } catch (CertificateException e) {
      throw new IOException(file + " must be a PEM certificate chain: " + e.getMessage(), e);
    }
  }
}
