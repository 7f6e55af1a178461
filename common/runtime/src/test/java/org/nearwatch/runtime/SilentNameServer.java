package org.nearwatch.runtime;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Answers a lookup of a name under {@link #DOMAIN} only for a permit, and then with a failure. */
public final class SilentNameServer extends InetAddressResolverProvider {
  static final String DOMAIN = ".silent.invalid";
  static final Semaphore ANSWERS = new Semaphore(0);

  @Override
  public InetAddressResolver get(Configuration configuration) {
    InetAddressResolver usual = configuration.builtinResolver();
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        if (host.endsWith(DOMAIN)) {
          ANSWERS.acquireUninterruptibly();
          throw new UnknownHostException(host);
        }
        return usual.lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return usual.lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "silent";
  }
}
