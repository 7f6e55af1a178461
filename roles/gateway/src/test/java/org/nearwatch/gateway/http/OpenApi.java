package org.nearwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;

/** The published description of the API, against which every answer in these tests is held. */
final class OpenApi {
  static final JsonNode DOCUMENT = load();

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private OpenApi() {}

  static JsonNode operation(Endpoint endpoint) {
    return DOCUMENT
        .path("paths")
        .path(endpoint.template)
        .path(endpoint.method.toLowerCase(Locale.ROOT));
  }

  static JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asText().substring(1)) : node;
  }

  /** Checks an answer, and also the request's body if the answer took all of it. */
  static void check(Endpoint endpoint, String request, int status, String type, String body) {
    JsonNode response = resolve(operation(endpoint).path("responses").path(String.valueOf(status)));
    JsonNode schema = response.path("content").path(type.split(";", 2)[0]).path("schema");
    assertThat(schema.isObject()).as("%s documents %d as %s", endpoint, status, type).isTrue();
    if (type.endsWith("json")) {
      body.lines().forEach(line -> validate(schema, line));
    }
    JsonNode wanted = operation(endpoint).at("/requestBody/content/application~1json/schema");
    if (status < 300 && status != 202 && wanted.isObject()) {
      validate(wanted, request);
    }
  }

  static void checkEvent(String event, String data) {
    String name = Character.toUpperCase(event.charAt(0)) + event.substring(1) + "Event";
    validate(JSON.createObjectNode().put("$ref", "#/components/schemas/" + name), data);
  }

  static JsonNode parse(String json) {
    try {
      return JSON.readTree(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean allows(String name, String json) {
    var schema = JSON.createObjectNode().put("$ref", "#/components/schemas/" + name);
    return faults(schema, json).isEmpty();
  }

  private static void validate(JsonNode schema, String json) {
    assertThat(faults(schema, json)).as(json).isEmpty();
  }

  private static List<?> faults(JsonNode schema, String json) {
    ObjectNode whole = schema.deepCopy();
    whole.set("components", DOCUMENT.get("components"));
    return SCHEMAS.getSchema(whole).validate(parse(json));
  }

  private static JsonNode load() {
    try {
      return new YAMLMapper().readTree(new File("../../docs/openapi.yaml"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
