package org.nearwatch.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.nearwatch.core.cluster.Keys;
import org.nearwatch.core.cluster.Role;
import org.nearwatch.core.io.Address;
import org.nearwatch.runtime.KeyMaker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes the secrets of a cluster. */
@Command(name = "keys", description = "Make a cluster's certificates and tokens.")
public final class KeysCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "A folder that does not exist yet.")
  Path folder;

  @Option(names = "--cluster", paramLabel = "FILE", description = "Certify its gateways' hosts.")
  @Nullable Path cluster;

  @Option(names = "--api-host", paramLabel = "NAME", description = "Certify this host as well.")
  List<String> apiHosts = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Set<String> hosts = new LinkedHashSet<>(List.of("localhost", "127.0.0.1"));
    for (String given : apiHosts) {
      String host = Address.bare(given);
      if (!host.matches("(\\*\\.)?[\\w.-]+|[\\p{XDigit}.]*(:[\\p{XDigit}.]*){2,}")) {
        throw new IllegalArgumentException(
            "--api-host must be a host name or an IP address, with no scheme or port, got \"%s\""
                .formatted(given));
      }
      hosts.add(host);
    }
    if (cluster != null) {
      ClusterFile.read(cluster)
          .toSpec()
          .withRole(Role.GATEWAY)
          .forEach(gateway -> hosts.add(gateway.address().host()));
    }
    Keys keys = KeyMaker.make(folder, hosts);
    System.out.printf(
        """
        Made %s. Copy it to each machine, and start nodes with --keys.
        The API's certificate is for %s.
        Clients need only %s and one token, such as the operator's in %s.
        """,
        folder, String.join(", ", hosts), keys.authority(), keys.tokens("operate"));
    return 0;
  }
}
