package org.nearwatch.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nearwatch.faults.Programs.await;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nearwatch.client.Nearwatch;
import org.nearwatch.client.Post;
import org.nearwatch.testkit.Freezer;

/** A withdrawn post stays away, whatever a client or a Connect worker had under way before. */
class LateWritersIT {
  private static final String BIKE = "{\"lat\":52,\"lon\":13,\"title\":\"Bike\"}";

  @AutoClose private static Cluster cluster;
  @AutoClose private static Kafka kafka;

  @BeforeAll
  static void start() throws Exception {
    cluster = Cluster.start("late-writers", Cluster.SMALLEST + " --stores 1");
    kafka = new Kafka(cluster.dir);
    kafka.startBroker();
  }

  @Test
  void aClientsHeldTriesUndoNoneOfItsLaterWrites() throws Exception {
    Post bike = Post.of(52, 13, "Bike");
    try (var proxy = new HoldingProxy(cluster.urls.getFirst());
        Nearwatch client = Nearwatch.at(proxy.url()).patience(Programs.PATIENCE).connect()) {
      client.put(bike.withId("unchanged")).join();
      var isFirst = new AtomicBoolean(true);
      proxy.hold(request -> request.contains("Bike") && isFirst.getAndSet(false), 504);
      assertThat(client.put(bike.withId("unchanged")).join().duplicate()).isTrue();
      client.withdraw("unchanged").join();
      proxy.release();
      assertThat(client.livePost("unchanged")).isEmpty();

      for (String id : List.of("put", "post")) {
        proxy.hold(request -> request.contains("Bike"), 404);
        var givenUp = id.equals("put") ? client.put(bike.withId(id)) : client.post(bike.withId(id));
        assertThatThrownBy(givenUp::join).hasMessageContaining("may have stored");
        client.withdraw(id).join();
        proxy.release();
        assertThat(client.livePost(id)).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"writing, Bike", "claiming, /v1/sources/"})
  void aWorkerThatFreezesUndoesNothingOfItsSuccessors(String topic, String inHeldRequests)
      throws Exception {
    String url = cluster.urls.getFirst().toString();
    String sink = "name=%s\ntopics=%1$s\ntasks.max=1\n".formatted(topic);
    try (var proxy = new HoldingProxy(cluster.urls.getFirst());
        Nearwatch client = Nearwatch.at(url).patience(Programs.PATIENCE).connect();
        Admin admin = Admin.create(Kafka.BROKER);
        var producer =
            new KafkaProducer<>(Kafka.BROKER, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(topic, topic, BIKE)).get();
      proxy.hold(request -> request.contains(inHeldRequests), 0);
      Process first = kafka.startWorker(Kafka.manualsSink(proxy.url()) + sink);
      await("the worker's request", proxy::holdsAny);
      Freezer.freeze(first.pid());
      Process second = kafka.startWorker(Kafka.manualsSink(url) + sink);
      producer.send(new ProducerRecord<>(topic, topic, null)).get();
      await("the tombstone", () -> Kafka.committed(admin, topic) == 2);

      proxy.release();
      Freezer.thaw(first.pid());
      await("the first worker to end its poll and rejoin", () -> members(admin, topic) == 2);
      assertThat(client.livePost(topic)).isEmpty();

      producer.send(new ProducerRecord<>(topic, topic, BIKE)).get();
      await("the next record", () -> client.livePost(topic).isPresent());
      Kafka.kill(first);
      Kafka.kill(second);
    }
  }

  private static int members(Admin admin, String connector) throws Exception {
    String group = "connect-" + connector;
    return admin.describeConsumerGroups(List.of(group)).all().get().get(group).members().size();
  }
}
