package org.nearwatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster, safe for any number of threads.
 *
 * <pre>{@code
 * try (Nearwatch client = Nearwatch.at("http://127.0.0.1:7700").connect()) {
 *   String id = client.subscribe(Subscription.of(52.52, 13.405, 5, "bike")).join().id();
 *   client.post(Post.of(52.521, 13.41, "Red bike")).join();
 *   System.out.println(client.read(id).matches());
 * }
 * }</pre>
 *
 * <p>Writes are sent in batches, in the order of the calls, and a call blocks while 20,000 wait.
 * Only refused writes can lose their place. The futures fail with a {@link NearwatchException}.
 */
public final class Nearwatch implements AutoCloseable {
  /** An id as far as the first part that a proxy drops if it decodes and tidies paths. */
  private static final Pattern UNTIDY_PATH = Pattern.compile("(?s).*?((^|/)\\.{0,2}/|/\\.{1,2}$)");

  private final Gateways gateways;
  private final WriteBatcher writes;
  private final Duration silence;
  private volatile boolean hasWatched;

  private Nearwatch(Builder settings) {
    gateways =
        new Gateways(
            settings.http.build(),
            settings.urls,
            settings.token,
            settings.patience,
            Gateways.ANSWER_WAIT);
    writes = new WriteBatcher(gateways);
    silence = settings.silence;
  }

  /** Starts to describe a client of these gateways. */
  public static Builder at(String... urls) {
    return new Builder(List.of(urls));
  }

  public CompletableFuture<Receipt> post(Post post) throws InterruptedException {
    return post(Json.MAPPER.<ObjectNode>valueToTree(post));
  }

  /** Sends a post that is already in the API's form. */
  public CompletableFuture<Receipt> post(ObjectNode post) throws InterruptedException {
    return writes.add("post", "id", post, null);
  }

  /** Makes this the live post with its id, unless an equal one is. The cluster needs a store. */
  public CompletableFuture<Receipt> put(Post post) throws InterruptedException {
    return put(Json.MAPPER.<ObjectNode>valueToTree(post));
  }

  /** Puts a post that is already in the API's form, which may have a {@code key}. */
  public CompletableFuture<Receipt> put(ObjectNode post) throws InterruptedException {
    return writes.add("put", "key", post, null);
  }

  public CompletableFuture<Receipt> withdraw(String postId) throws InterruptedException {
    return withdraw(postId, null);
  }

  /** Withdraws under a key of your own, which makes a repeat harmless. */
  public CompletableFuture<Receipt> withdraw(String postId, @Nullable String key)
      throws InterruptedException {
    return writes.withdraw(postId, key, null);
  }

  /**
   * Takes a source of posts, such as a nightly export, from whoever has written for it so far.
   *
   * @param source 1 to 128 of {@code A-Z a-z 0-9 . _ : -}. All callers share one space of names
   * @throws NearwatchException which is fenced if another writer has claimed it during the call
   */
  public Claim claim(String source) throws InterruptedException {
    return new Claim(this, writes, source, Claiming.claim(gateways, source));
  }

  /**
   * Takes a source for a job that must not undo a later one, however long it is held up.
   *
   * @param began when the job did, by this machine's clock, which need not agree with any other
   * @throws NearwatchException which is fenced if a job that began later has claimed the source
   */
  public Claim claim(String source, Instant began) throws InterruptedException {
    return new Claim(this, writes, source, Claiming.claim(gateways, source, began, null));
  }

  /**
   * The same, for a job that may repeat the call, even in another process. Within the retry window,
   * a repeat under the same key gives the first claim again, whether or not that still holds.
   */
  public Claim claim(String source, Instant began, String key) throws InterruptedException {
    return new Claim(this, writes, source, Claiming.claim(gateways, source, began, key));
  }

  /**
   * Stores nothing, and gives the index of each post that a put would refuse as a {@linkplain
   * NearwatchException#isBadWrite bad write}, with the cause.
   */
  public SortedMap<Integer, NearwatchException> check(List<ObjectNode> posts)
      throws InterruptedException {
    return Checking.faultsOf(gateways, posts);
  }

  /** The live post with an id, as a match at no distance. */
  public Optional<Match> livePost(String id) throws InterruptedException {
    return livePost(id, "");
  }

  Optional<Match> livePost(String id, String query) throws InterruptedException {
    try {
      return Optional.of(Json.answer(lookUpPost(id, query), Match.class));
    } catch (NearwatchException e) {
      if (!e.isUnknownId()) {
        throw e;
      }
      Matcher untidy = UNTIDY_PATH.matcher(id);
      if (untidy.lookingAt() && !String.valueOf(e.getMessage()).contains('"' + untidy.group())) {
        throw new NearwatchException(
            502, "a proxy has changed the id; have it pass queries on as they are");
      }
      return Optional.empty();
    }
  }

  public CompletableFuture<Receipt> subscribe(Subscription subscription)
      throws InterruptedException {
    return subscribe(Json.MAPPER.<ObjectNode>valueToTree(subscription));
  }

  /** Sends a subscription that is already in the API's form. */
  public CompletableFuture<Receipt> subscribe(ObjectNode subscription) throws InterruptedException {
    return writes.add("subscribe", "key", subscription, null);
  }

  /**
   * Puts another search in a subscription's place. A field that is left out is gone, except for the
   * owner. Its id, read tokens and watches go on. The cluster needs a store.
   */
  public CompletableFuture<Receipt> resubscribe(String id, Subscription subscription)
      throws InterruptedException {
    return resubscribe(Json.MAPPER.<ObjectNode>valueToTree(subscription).put("id", id));
  }

  /** The same for one that is already in the API's form, with its {@code id}. */
  public CompletableFuture<Receipt> resubscribe(ObjectNode subscription)
      throws InterruptedException {
    return writes.add("resubscribe", "key", subscription, null);
  }

  public CompletableFuture<Receipt> unsubscribe(String id) throws InterruptedException {
    return writes.add("unsubscribe", "id", Json.MAPPER.createObjectNode().put("id", id), null);
  }

  /** The result as of a position at or past all that was acknowledged or shown before. */
  public Result read(String id) throws InterruptedException {
    return Json.answer(lookUp("/v1/subscriptions/", id, ""), Result.class);
  }

  /** Why a live post is or is not a match for a subscription. The cluster needs a store. */
  public Explanation explain(String id, String postId) throws InterruptedException {
    return Json.answer(
        lookUp("/v1/subscriptions/", id, "/explain?post=" + encoded(postId)), Explanation.class);
  }

  /** A proxy that tidies paths leaves a query alone. */
  private String lookUpPost(String id, String query) throws InterruptedException {
    return UNTIDY_PATH.matcher(id).lookingAt()
        ? lookUp("/v1/posts/-?id=", id, query.replace('?', '&'))
        : lookUp("/v1/posts/", id, query);
  }

  private String lookUp(String folder, String id, String query) throws InterruptedException {
    return gateways.call(
        "GET",
        folder + encoded(id) + query,
        answer -> id.equals(answer.path("id").textValue()) && answer.path("position").isNumber());
  }

  /**
   * Up to 1,000 subscriptions. The cluster needs a store.
   *
   * @param owner null for those of all owners and of none, which needs the operator's token
   * @param cursor null for the first page
   */
  public SubscriptionPage subscriptions(@Nullable String owner, @Nullable String cursor)
      throws InterruptedException {
    String path = "/v1/subscriptions?limit=1000";
    path += owner == null ? "" : "&owner=" + encoded(owner);
    path += cursor == null ? "" : "&cursor=" + encoded(cursor);
    return SubscriptionPage.of(
        gateways.call("GET", path, page -> page.path("subscriptions").isArray()));
  }

  private static String encoded(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** Follows up to 100,000 subscriptions until the watch is closed. */
  public Watch watch(Collection<String> ids, WatchListener listener) {
    return watch(ids, Known.NOTHING, listener);
  }

  /**
   * Goes on from an earlier watch of these ids. A result that has not changed is not heard again.
   */
  public Watch watch(Collection<String> ids, Known known, WatchListener listener) {
    hasWatched = true;
    return new Watch(gateways, silence, ids, known, listener);
  }

  /**
   * Follows the changes of all subscriptions, or of a part of them, until it is closed. For {@link
   * ChangeQuery#fromNow} it returns once the stream has begun, so that no later match is missed.
   *
   * @throws NearwatchException if that takes longer than the patience
   */
  public Changes changes(ChangeQuery query, ChangeListener listener) {
    hasWatched = true;
    return new Changes(gateways, silence, query, listener);
  }

  /**
   * Follows the alerts of all searches, or of a part of them, until it is closed. It begins as
   * {@link #changes} does.
   */
  public Alerts alerts(AlertQuery query, AlertListener listener) {
    hasWatched = true;
    return new Alerts(
        gateways,
        silence,
        query,
        json -> Json.answer(json, PostAlerts.class),
        listener::onAlerts,
        listener);
  }

  /** The same, for a caller that passes each event's data on as a line of JSON, unparsed. */
  public Alerts alertLines(AlertQuery query, Consumer<String> onLine, ResumeListener listener) {
    hasWatched = true;
    return new Alerts(gateways, silence, query, String::strip, onLine, listener);
  }

  /** The time of day, by a gateway's clock. */
  public Instant time() throws InterruptedException {
    return Instant.ofEpochMilli(
        gateways
            .answerTo("GET", "/healthz")
            .headers()
            .firstValueAsLong("Nearwatch-Time")
            .orElseThrow(
                () ->
                    new NearwatchException(
                        502,
                        "/healthz was answered without Nearwatch-Time; a proxy must pass it on to a"
                            + " gateway")));
  }

  /** Any other call that has no body and is safe to repeat, such as {@code GET /v1/cluster}. */
  public JsonNode call(String method, String path) throws InterruptedException {
    boolean isOneObject = path.matches("/v1/(?!feed).*") && !method.equals("HEAD");
    return Json.orMissing(gateways.call(method, path, answer -> answer.isObject() || !isOneObject));
  }

  /**
   * Waits until the future of every write is done, and what was chained to it has run. An open
   * watch goes on until it is closed too.
   */
  @Override
  public void close() {
    try {
      writes.close();
      if (!hasWatched) {
        gateways.release();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The settings of a client. */
  public static final class Builder {
    private final List<String> urls;
    private final HttpClient.Builder http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2));
    private @Nullable String token;
    private Duration patience = Duration.ofSeconds(60);
    private Duration silence = Duration.ofSeconds(8);

    private Builder(List<String> given) {
      if (given.stream().anyMatch(url -> url.matches("https?://[^/@]*_[^/@]*(/.*)?"))) {
        throw new IllegalArgumentException(
            "a gateway's host must have no underscore; give it an alias, or use its address; got "
                + given);
      } else if (given.isEmpty() || !given.stream().allMatch(Builder::isUrl)) {
        throw new IllegalArgumentException(
            "each gateway needs a URL such as http://127.0.0.1:7700, got " + given);
      }
      urls = given.stream().map(url -> url.replaceFirst("/+$", "")).toList();
    }

    private static boolean isUrl(String text) {
      try {
        return text.matches("https?://[^?#]+")
            && new URI(text).parseServerAuthority().getHost() != null
            && new URI(text).getPort() <= 65_535;
      } catch (URISyntaxException e) {
        return false;
      }
    }

    public Builder token(String value) {
      if (!value.strip().matches("[!-~]+")) {
        throw new IllegalArgumentException(
            "a token is one word of printable ASCII"
                + (value.isBlank() ? ", got an empty one" : ""));
      }
      token = value.strip();
      return this;
    }

    /**
     * Trusts the certificates in this PEM file, such as a cluster's {@code ca.crt}, and no other.
     */
    public Builder trust(Path authority) throws IOException {
      try (InputStream in = Files.newInputStream(authority)) {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
          store.setCertificateEntry("authority-" + store.size(), each);
        }
        if (store.size() == 0) {
          throw new CertificateException("the file is empty");
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, trust.getTrustManagers(), null);
        return tls(tls);
      } catch (GeneralSecurityException e) {
        throw new IOException("\"" + authority + "\" is not a PEM certificate", e);
      }
    }

    /** Leaves it to this context which certificates to trust, in place of {@link #trust}. */
    public Builder tls(SSLContext context) {
      http.sslContext(context);
      return this;
    }

    /** How long a write or a read is retried, from the call. The default is a minute. */
    public Builder patience(Duration value) {
      patience = value;
      return this;
    }

    /**
     * How long a stream may be silent before it is dropped, and without progress before it counts
     * as held up. A healthy one has progress every 5 s; the default is 8 s.
     */
    public Builder silence(Duration value) {
      silence = value;
      return this;
    }

    public Nearwatch connect() {
      return new Nearwatch(this);
    }
  }
}
