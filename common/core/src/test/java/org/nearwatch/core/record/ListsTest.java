package org.nearwatch.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nearwatch.core.record.PostFacts.Attribute;
import org.nearwatch.core.wire.MalformedException;
import org.nearwatch.core.wire.WireReader;
import org.nearwatch.core.wire.WireWriter;

/** Attributes that are lists, and the conditions that came with them. */
class ListsTest {
  private final Random random = new Random(1);

  @Test
  void eachConditionAgreesWithItsDefinitionAndNoIndexTurnsAMatchAway() {
    int passed = 0;
    for (int round = 0; round < 20_000; round++) {
      List<Value> given = random.nextInt(5) == 0 ? List.of() : values(random.nextInt(1, 33));
      boolean isList = random.nextInt(4) > 0;
      List<Value> has = isList ? given : given.stream().limit(1).toList();
      List<Attribute> attributes = new ArrayList<>(List.of(new Attribute("z", new Value("1"))));
      if (!has.isEmpty()) {
        attributes.addFirst(new Attribute("a", isList ? Value.listOf(has) : has.getFirst()));
      }
      byte[] post = post(attributes);
      Where where = new Where();
      boolean expected = addCondition(where, has);
      byte[] filter = where.anyOf("z", List.of(new Value("1.0"))).toBytes();

      Where.check(new WireReader(filter));
      assertThat(PostFacts.of(post, 0).attributes()).isEqualTo(attributes);
      assertThat(Where.passes(filter, 0, filter.length, post, 0)).isEqualTo(expected);
      if (expected) {
        passed++;
        assertIsProposed(filter, post);
      }
    }
    assertThat(passed).isBetween(4000, 16_000);
  }

  @Test
  void anOlderAllOfOneValueIsWrittenAsTodays() {
    List<Value> one = List.of(new Value("1"), new Value("1.0"));
    List<Value> two = List.of(new Value("1"), new Value("2"));
    WireWriter old = new WireWriter();
    old.string("a").varint(0).u8(Where.ALL_OF).bytes(ValueSet.of(one));
    old.string("b").varint(0).u8(Where.ALL_OF).bytes(ValueSet.of(two));
    byte[] post =
        post(List.of(new Attribute("a", one.getLast()), new Attribute("b", Value.listOf(two))));

    byte[] today = Where.ofToday(old.toBytes());

    assertThat(Where.passes(old.array(), 0, old.size(), post, 0)).isFalse();
    assertThat(Where.passes(today, 0, today.length, post, 0)).isTrue();
    assertThat(today)
        .endsWith(new Where().allOf("b", two).toBytes())
        .isEqualTo(Where.ofToday(today));
  }

  /** Gives whether an attribute with these elements meets it. */
  private boolean addCondition(Where where, List<Value> has) {
    List<Value> wanted = values(random.nextInt(1, random.nextBoolean() ? 4 : 60));
    long met =
        wanted.stream().filter(one -> has.stream().anyMatch(each -> isSame(one, each))).count();
    return switch (random.nextInt(4)) {
      case 0 -> {
        where.anyOf("a", wanted);
        yield met > 0;
      }
      case 1 -> {
        where.allOf("a", wanted);
        yield met == wanted.size();
      }
      case 2 -> {
        where.noneOf("a", wanted);
        yield met == 0;
      }
      default -> {
        where.between("a", new Value("2"), new Value("4"));
        yield has.stream()
            .filter(Value::isNumber)
            .anyMatch(each -> Math.abs(Double.parseDouble(each.json()) - 3) <= 1);
      }
    };
  }

  private static void assertIsProposed(byte[] filter, byte[] post) {
    for (AttributeCodes.Condition condition : AttributeCodes.conditions(filter)) {
      List<Boolean> verdicts = new ArrayList<>();
      AttributeCodes.forEach(
          post, (name, code) -> verdicts.add(name == condition.name() && condition.admits(code)));
      assertThat(verdicts).contains(true);
    }
    assertThat(implied(post))
        .containsAnyElementsOf(new String(ImpliedKeywords.of(filter), UTF_8).lines().toList());
  }

  @ParameterizedTest
  @EnumSource(Removal.Reason.class)
  void theRemoveOfAPostWithTheLongestListsGoesWhereverThePostWent(Removal.Reason reason) {
    List<Value> elements = IntStream.range(0, 32).mapToObj(i -> new Value("" + i)).toList();
    byte[] post =
        post(
            IntStream.range(0, 32)
                .mapToObj(i -> new Attribute("n" + i, Value.listOf(elements)))
                .toList());

    byte[] remove = Removal.of(7, post, reason);

    Records.check(remove, 0, remove.length);
    assertThat(Removal.reason(remove, 0)).isEqualTo(reason);
    assertThat(implied(remove)).hasSize(1 + 32 * 32).isEqualTo(implied(post));
  }

  @Test
  void aListIsNeitherAnElementNorAValueOfAFilter() {
    Value list = Value.listOf(List.of(new Value("1")));
    byte[] filter = new Where().noneOf("a", List.of(list)).toBytes();

    assertThatThrownBy(() -> post(List.of(new Attribute("a", Value.listOf(List.of(list))))))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> Where.check(new WireReader(filter)))
        .isInstanceOf(MalformedException.class);
  }

  private static Set<String> implied(byte[] record) {
    Set<String> keywords = new HashSet<>();
    ImpliedKeywords.forEach(
        record, 0, keyword -> assertThat(keywords.add(new String(keyword, UTF_8))).isTrue());
    return keywords;
  }

  private static byte[] post(List<Attribute> attributes) {
    var facts = new PostFacts(false, PostFacts.NEVER, "", attributes);
    byte[] post = Records.post(0, 0, "a".getBytes(UTF_8), facts, new byte[1]);
    Records.check(post, 0, post.length);
    return post;
  }

  private static boolean isSame(Value one, Value other) {
    return (one.isNumber() && other.isNumber())
        ? new BigDecimal(one.json()).compareTo(new BigDecimal(other.json())) == 0
        : one.equals(other);
  }

  /** Some are equal though spelled apart, and some share a double though they differ. */
  private List<Value> values(int count) {
    List<String> forms = List.of("%d", "%d.0", "-%d", "\"%d\"", "\"%d0\"", "922337203685477580%d");
    return Stream.generate(() -> forms.get(random.nextInt(forms.size())))
        .map(form -> new Value(form.replace("%d", "" + random.nextInt(8))))
        .limit(count)
        .toList();
  }
}
