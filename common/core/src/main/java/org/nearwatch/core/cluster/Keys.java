package org.nearwatch.core.cluster;

import java.nio.file.Path;

/** The folder of secrets that {@code nearwatch keys} makes. Certificates and keys are PEM. */
public record Keys(Path folder) {
  /** The name in every node's certificate, which nodes expect of each other. */
  public static final String NODE_NAME = "node.nearwatch.internal";

  /** The cluster's own authority. Nodes trust only this, and clients of the API trust it too. */
  public Path authority() {
    return folder.resolve("ca.crt");
  }

  /** What a node shows to other nodes, as server and as client. */
  public Path nodeCertificate() {
    return folder.resolve("node.crt");
  }

  /** PKCS #8. */
  public Path nodeKey() {
    return folder.resolve("node.key");
  }

  /** What a gateway shows to clients. It is no credential for the internal ports. */
  public Path apiCertificate() {
    return folder.resolve("api.crt");
  }

  /** PKCS #8. */
  public Path apiKey() {
    return folder.resolve("api.key");
  }

  /**
   * The accepted tokens, one a line, of one kind: {@code post}, {@code subscribe}, {@code list},
   * {@code changes}, {@code scrape} or {@code operate}.
   */
  public Path tokens(String kind) {
    return folder.resolve(kind + ".tokens");
  }
}
