package org.nearwatch.faults.aim;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;
import org.nearwatch.faults.history.GridPoint;

/** What {@code /v1/cluster} said, and {@code /v1/plan} just after it. */
record Scene(JsonNode status, JsonNode plan) {
  /**
   * A leaf of the plan.
   *
   * @param holders in the order in which they were given it
   * @param whole it takes all of its area, and shares none by keyword or hash
   */
  record Group(
      int id,
      int lane,
      List<String> holders,
      GridPoint southWest,
      GridPoint northEast,
      boolean whole) {
    /** In degrees. */
    double narrowerSide() {
      return Math.min(northEast.lat() - southWest.lat(), northEast.lon() - southWest.lon());
    }
  }

  List<Group> groups() {
    return plan.required("groups").valueStream().map(Scene::group).toList();
  }

  /** The groups with a copy too many: the last holder is getting it, and another will lose it. */
  List<Group> moving() {
    int copies = plan.required("copies").intValue();
    return groups().stream().filter(group -> group.holders().size() > copies).toList();
  }

  List<Integer> heldBy(String matcher) {
    return groups().stream()
        .filter(group -> group.holders().contains(matcher))
        .map(Group::id)
        .toList();
  }

  long position() {
    return status.required("position").longValue();
  }

  /** How far a matcher had come when it gave its figures. */
  long position(String matcher) {
    return figure(matcher, "position").asLong();
  }

  long planPosition() {
    return plan.required("position").longValue();
  }

  boolean isCalm() {
    return status.required("healthy").asBoolean() && moving().isEmpty();
  }

  boolean allAreUp() {
    return status.required("nodes").valueStream().allMatch(node -> node.path("up").asBoolean());
  }

  boolean isUp(String name) {
    return figure(name, "up").asBoolean();
  }

  long subscriptions(String matcher) {
    return figure(matcher, "subscriptions").asLong();
  }

  int liveGroups(String matcher) {
    return figure(matcher, "live_groups").asInt();
  }

  List<String> withRole(String role) {
    return status
        .required("nodes")
        .valueStream()
        .filter(node -> node.path("role").asText().equals(role))
        .map(node -> node.path("name").asText())
        .toList();
  }

  String planner() {
    return plan.required("planner").asText();
  }

  /** The node that has a part in what goes on between two matchers. */
  String cast(Aim.Victim victim, String source, String target) {
    return switch (victim) {
      case SOURCE -> source;
      case TARGET -> target;
      case ROUTER -> routerFor(target);
      case PLANNER -> planner();
    };
  }

  /** Every router feeds every matcher, so the matchers just take turns at naming one. */
  private String routerFor(String matcher) {
    List<String> routers = withRole("router");
    return routers.get(Math.floorMod(withRole("matcher").indexOf(matcher), routers.size()));
  }

  private JsonNode figure(String name, String field) {
    return status
        .required("nodes")
        .valueStream()
        .filter(node -> node.path("name").asText().equals(name))
        .map(node -> node.path(field))
        .findAny()
        .orElse(MissingNode.getInstance());
  }

  private static Group group(JsonNode node) {
    JsonNode area = node.required("area");
    return new Group(
        node.required("id").intValue(),
        node.required("lane").intValue(),
        node.required("holders").valueStream().map(JsonNode::asText).toList(),
        GridPoint.ofDegrees(area.required("south").asDouble(), area.required("west").asDouble()),
        GridPoint.ofDegrees(area.required("north").asDouble(), area.required("east").asDouble()),
        node.required("keyword_splits").intValue() + node.required("hash_splits").intValue() == 0);
  }
}
