package org.nearwatch.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.nearwatch.changes.gateway.ChangeSink;
import org.nearwatch.changes.gateway.ChangeStream;
import org.nearwatch.changes.protocol.Page;
import org.nearwatch.changes.protocol.Part;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.plan.Member;
import org.nearwatch.core.plan.Plan;
import org.nearwatch.core.plan.Step;
import org.nearwatch.core.record.PostFacts;
import org.nearwatch.core.record.RecordKind;
import org.nearwatch.core.record.Records;
import org.nearwatch.core.record.SubscribeFacts;
import org.nearwatch.core.record.SubscriptionKey;
import org.nearwatch.core.record.Value;
import org.nearwatch.core.record.Where;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.delivery.EventSink;
import org.nearwatch.delivery.ReadOutcome;
import org.nearwatch.delivery.SharedPost;
import org.nearwatch.delivery.Watching;
import org.nearwatch.feed.Outcome;
import org.nearwatch.feed.Write;
import org.nearwatch.gateway.GatewayNode;
import org.nearwatch.gateway.Problem;
import org.nearwatch.gateway.Streamer;
import org.nearwatch.gateway.json.Op;

/** Makes each kind of call on a gateway at set times, and checks each record that comes back. */
final class Users implements EventSink {
  private static final byte[] ID = {'a'};

  private final GatewayNode gateway;
  private final List<SubscriptionKey> keys = new ArrayList<>();
  private final Streamer streamer;
  private final Tally tally;
  private final boolean hasStore;
  private int posts;
  private long known;

  private Users(Env env, GatewayNode gateway, Tally tally, boolean hasStore) {
    this.tally = tally;
    this.hasStore = hasStore;
    streamer = gateway.addStreamer(env, 1);
    this.gateway = gateway;
  }

  static GatewayNode attach(Env env, GatewayNode gateway, Tally tally, boolean hasStore) {
    Users users = new Users(env, gateway, tally, hasStore);
    gateway.loop().schedule(1800, users::subscribe);
    gateway.loop().every(450, users::post);
    return gateway;
  }

  private void subscribe() {
    Problem refusal =
        gateway.write(
            IntStream.range(0, 6).mapToObj(i -> new Write(search(i << 16), null)).toList(),
            this::subscribed);
    if (refusal != null) {
      subscribed(List.of());
    }
  }

  private byte[] search(int latE7) {
    byte[] words = "red bike\nlamp".getBytes(UTF_8);
    // A number's tag is one away from other tags either way. One less than a literal's is none.
    byte[] where =
        new Where()
            .between("price", null, new Value("9"))
            .noneOf("sold", List.of(new Value("true")))
            .toBytes();
    var facts = new SubscribeFacts(1, true, Double.POSITIVE_INFINITY, 2, new int[0], ID, where);
    return hasStore
        ? Records.subscribe(latE7, 0, 2, words, facts, new byte[1])
        : Records.subscribe(latE7, 0, 2, words, new byte[1]);
  }

  private void put() {
    var price = new PostFacts.Attribute("price", new Value("5"));
    var facts = new PostFacts(false, PostFacts.NEVER, "", List.of(price));
    byte[] json = "{\"id\":\"a\",\"lat\":0,\"lon\":0,\"text\":\"lamp\"}".getBytes(UTF_8);
    byte[] parsed = JsonTarget.parser().parse(Op.POST, json, 0, json.length).write().record();
    byte[] body = Arrays.copyOfRange(parsed, Records.bodyFrom(parsed, 0), parsed.length);
    byte[] post = Records.post(posts, 0, "lamp".getBytes(UTF_8), facts, body);
    gateway.write(List.of(Write.draft(ID, post, null, post)), _ -> lookUp());
  }

  private void lookUp() {
    gateway.livePost(
        ID,
        GatewayNode.NEWEST,
        post ->
            Optional.ofNullable(post)
                .ifPresent(each -> show("post", each.record(), RecordKind.POST)),
        _ -> {});
    gateway.subscriptions(
        ID,
        0,
        2,
        page ->
            page.subscribes().forEach(each -> show("list", each.record(), RecordKind.SUBSCRIBE)),
        _ -> {});
  }

  /** A gateway refuses subscribes until it has heard how much room the matchers have. */
  private void subscribed(List<Outcome> outcomes) {
    outcomes.stream().map(Outcome::key).filter(Objects::nonNull).forEach(keys::add);
    if (keys.isEmpty()) {
      gateway.loop().schedule(200, this::subscribe);
      return;
    }
    gateway.loop().schedule(200, this::watch);
    gateway.loop().schedule(1000, this::read);
    gateway.loop().schedule(1500, () -> gateway.changePlan(Users::drain, _ -> {}, _ -> {}));
    gateway.loop().schedule(3000, this::unsubscribe);
    if (gateway.view().plan().hasStore()) {
      put();
      gateway.loop().schedule(1200, this::put);
    }
  }

  private void post() {
    byte[] words = "a red bike".getBytes(UTF_8);
    gateway.write(
        List.of(new Write(Records.post(1 << (24 - posts++ % 24), 0, words, new byte[1]), null)),
        _ -> gateway.view().problems());
  }

  private void watch() {
    streamer.watch(new Watching(List.copyOf(keys), 0, 0, true, 50), this, _ -> {});
    streamer.watch(
        new Watching(keys.stream().limit(1).toList(), GatewayNode.NEWEST, 0, false, 50),
        this,
        _ -> {});
    streamer.changes(0, Part.WHOLE, 700, new Changes());
  }

  private void read() {
    streamer.watch(new Watching(List.copyOf(keys), 0, known, true, 500), this, _ -> {});
    keys.stream().limit(2).forEach(key -> gateway.read(key, 0, this::check));
    gateway.feed(
        0,
        10,
        ticks ->
            ticks.forEach(tick -> tick.forEach((_, data, at, n) -> Records.check(data, at, n))),
        _ -> {});
  }

  private void unsubscribe() {
    keys.stream()
        .filter(key -> key.position() > 0)
        .limit(1)
        .forEach(key -> gateway.write(List.of(new Write(Records.unsubscribe(key), null)), _ -> {}));
  }

  private static List<Step> drain(Plan plan) {
    return plan.members().values().stream()
        .filter(member -> member.name().endsWith("2"))
        .<Step>map(old -> new Step.PutMember(new Member(old.node(), true)))
        .toList();
  }

  private void check(ReadOutcome outcome) {
    if (outcome instanceof ReadOutcome.Found found) {
      check(found.subscribe(), RecordKind.SUBSCRIBE);
      show("read", found.matches());
    }
  }

  private void show(String kind, List<SharedPost> matches) {
    matches.forEach(post -> show(kind, post.record(), RecordKind.POST));
  }

  private void show(String kind, byte[] record, RecordKind ofKind) {
    check(record, ofKind);
    tally.shown().add(kind);
  }

  /** Not a malformed-bytes exception, which would only close the link that is being heard. */
  private static void check(byte[] record, RecordKind kind) {
    if (record.length == 0
        || RecordKind.of(record, 0) != kind
        || Records.wordsTo(record, 0) > record.length) {
      throw new AssertionError("a broken record got as far as rendering");
    }
  }

  @Override
  public void result(int index, long position, long[] order, List<SharedPost> matches) {
    show("result", matches);
  }

  @Override
  public void end(int index, long position, Ending reason) {}

  @Override
  public void progress(long position) {
    known = position;
  }

  @Override
  public void flush() {}

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void finished() {}

  @Override
  public void refused(String reason) {}

  /** As in production, a page is read only by its stream, which a malformed one ends. */
  private final class Changes implements ChangeSink {
    private ChangeStream stream;

    @Override
    public void started(ChangeStream started) {
      stream = started;
    }

    @Override
    public void changes(Page page) {
      try {
        page.forEach(change -> show("change", change.added()));
        gateway.loop().execute(stream::taken);
      } catch (MalformedException e) {
        gateway.loop().execute(stream::close);
      }
    }

    @Override
    public void progress(long position) {
      gateway.loop().execute(stream::taken);
    }

    @Override
    public void refused(String reason) {}
  }
}
