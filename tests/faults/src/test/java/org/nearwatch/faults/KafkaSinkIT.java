package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nearwatch.faults.Programs.await;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.nearwatch.client.Nearwatch;

/**
 * The packaged sink, with the manual's settings, while the worker, the broker and the gateway are
 * killed.
 */
class KafkaSinkIT {
  private static final int IDS = 200;

  private final Random random = new Random(1);
  private final Map<String, Integer> prices = new TreeMap<>();
  private final Set<String> bad = new HashSet<>();
  private int produced;

  @Test
  void theLivePostsEndAsTheTopicSaysAndBadRecordsGoToTheDeadLetters() throws Exception {
    try (var cluster = Cluster.start("kafka", Cluster.SMALLEST + " --stores 1");
        var kafka = new Kafka(cluster.dir);
        Nearwatch client = Nearwatch.at(cluster.urls.getFirst().toString()).connect();
        Admin admin = Admin.create(Kafka.BROKER)) {
      String sink = Kafka.manualsSink(cluster.urls.getFirst().toString());
      Process broker = kafka.startBroker();
      produce(20_000);
      Process worker = kafka.startWorker(sink);
      await("a first offset", () -> Kafka.committed(admin, "listings") > 0);
      Kafka.kill(worker);

      long beforeRestart = Kafka.committed(admin, "listings");
      produce(20_000);
      worker = kafka.startWorker(sink);
      await("the new worker", () -> Kafka.committed(admin, "listings") > beforeRestart);
      Kafka.kill(broker);
      kafka.startBroker();
      produce(1000);
      await("all offsets", () -> Kafka.committed(admin, "listings") == produced);
      assertThat(live(client)).isEqualTo(prices);

      int acknowledged = produced;
      NodeProcess gateway = cluster.withRole("gateway").getFirst();
      gateway.kill();
      long retries = retries(cluster);
      produce(1000);
      await("the worker to try again", () -> retries(cluster) > retries);
      assertThat(Kafka.committed(admin, "listings")).isEqualTo(acknowledged);
      gateway.start();
      await("all offsets", () -> Kafka.committed(admin, "listings") == produced);
      assertThat(live(client)).isEqualTo(prices);
      awaitDeadLetters();

      Kafka.kill(worker);
      kafka.startWorker(sink + "name=replay\n");
      await("the replay", () -> Kafka.committed(admin, "replay") == produced);
      assertThat(live(client)).isEqualTo(prices);

      listInTransactions();
      await("the committed listing", () -> client.livePost("committed").isPresent());
      assertThat(client.livePost("aborted")).isEmpty();
    }
  }

  private static void listInTransactions() throws Exception {
    Map<String, Object> settings = new HashMap<>(Kafka.BROKER);
    settings.put("transactional.id", "shop");
    String bike = "{\"lat\":52,\"lon\":13,\"title\":\"Bike\"}";
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("listings", 0, "aborted", bike)).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("listings", 0, "committed", bike)).get();
      producer.commitTransaction();
    }
  }

  private void produce(int count) {
    try (var producer =
        new KafkaProducer<>(Kafka.BROKER, new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < count; i++) {
        String id = "ad" + random.nextInt(IDS);
        int kind = random.nextInt(100);
        String value =
            "{\"lat\":%d,\"lon\":13,\"title\":\"Bike\",\"price\":%d}"
                .formatted(kind < 2 ? 95 : 52, ++produced);
        if (kind < 2) {
          bad.add(value);
        } else if (kind < 30) {
          value = null;
          prices.remove(id);
        } else {
          prices.put(id, produced);
        }
        producer.send(new ProducerRecord<>("listings", id, value));
      }
      String unplaced = "{\"title\":\"Sofa " + ++produced + "\"}";
      bad.add(unplaced);
      producer.send(new ProducerRecord<>("listings", "sofa" + produced, unplaced));
    }
  }

  private void awaitDeadLetters() throws Exception {
    Set<String> letters = new HashSet<>();
    try (var consumer =
        new KafkaConsumer<>(Kafka.BROKER, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("listings-refused", 0)));
      consumer.seekToBeginning(consumer.assignment());
      await(
          "the dead letters",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(letter -> letters.add(letter.value()));
            return letters.containsAll(bad);
          });
    }
    assertThat(letters).isSubsetOf(bad);
  }

  private static long retries(Cluster cluster) throws IOException {
    return Files.readAllLines(cluster.dir.resolve("worker.log")).stream()
        .filter(line -> line.contains("RetriableException from SinkTask"))
        .count();
  }

  private static Map<String, Integer> live(Nearwatch client) throws InterruptedException {
    Map<String, Integer> live = new TreeMap<>();
    for (int i = 0; i < IDS; i++) {
      client
          .livePost("ad" + i)
          .ifPresent(post -> live.put(post.id(), post.attributes().path("price").asInt()));
    }
    return live;
  }
}
