package io.keyflow.tests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.client.KeyflowClient;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A worker tells the Java client which records are the job's own. */
@Tag("long")
class JobRecordIT {
  public static final class WeightJob implements Job {
    private static final ValueStateDescriptor<Weighed> WEIGHT =
        new ValueStateDescriptor<>("weight", Codecs.of(Weighed.class));

    public record Event(String key, long weight) {}

    public record Weighed(long weight) {
      @JsonCreator
      static Weighed fromKilograms(@JsonProperty("weight") long kilograms) {
        return new Weighed(kilograms * 1000);
      }
    }

    @Override
    public void define(JobBuilder job) {
      job.readJson("events", Event.class)
          .keyBy(Event.class, Event::key)
          .process(
              "weights",
              (Event event, KeyedContext<Void> context) ->
                  context.get(WEIGHT).set(new Weighed(event.weight())))
          .withState(WEIGHT)
          .withView("weight", WEIGHT);
    }
  }

  record ApplicationWeight(long weight) {
    @JsonCreator
    static ApplicationWeight fromKilograms(@JsonProperty("weight") long kilograms) {
      return new ApplicationWeight(kilograms * 1000);
    }
  }

  @Test
  void appliesOnlyTheCreatorOfAnApplicationsRecord(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    Map<String, String> settings =
        Map.of(
            "job.jar", CounterCluster.writeJobJar(directory, WeightJob.class).toString(),
            "job.class-name", WeightJob.class.getName());
    try (var cluster = new CounterCluster(directory.resolve("cluster"), 1, 1, settings);
        KeyflowClient client = cluster.createClient();
        var producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      var view = client.getView("weight", WeightJob.Weighed.class);
      var pushedValue = new CompletableFuture<WeightJob.Weighed>();
      var _ =
          view.subscribe("parcel", answer -> answer.getValue().ifPresent(pushedValue::complete));

      producer
          .send(
              new ProducerRecord<>(
                  cluster.getProcesses().getClusterFile().topic(),
                  "{\"key\":\"parcel\",\"weight\":5}".getBytes(UTF_8)))
          .get();

      assertThat(pushedValue.get(CounterCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .isEqualTo(new WeightJob.Weighed(5));
      assertThat(view.get("parcel").getValue()).contains(new WeightJob.Weighed(5));
      assertThat(client.getView("weight", ApplicationWeight.class).get("parcel").getValue())
          .contains(new ApplicationWeight(5000));
    }
  }
}
