package peers.nexmark;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.beam.sdk.nexmark.NexmarkConfiguration;
import org.apache.beam.sdk.nexmark.model.Event;
import org.apache.beam.sdk.nexmark.sources.generator.Generator;
import org.apache.beam.sdk.nexmark.sources.generator.GeneratorConfig;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Writes the events of Beam's Nexmark generator, with its default settings, to a new topic as JSON.
 * Arguments: the bootstrap servers, the topic, the partition count and the event count.
 */
public final class EventProducer {
  /** One person, three auctions and 46 bids. The partitions get such blocks in turn. */
  private static final int BLOCK_SIZE = GeneratorConfig.PROPORTION_DENOMINATOR;

  /** Ten minutes before a day ends, which query 17 must notice. */
  private static final long START_TIME = Instant.parse("2024-01-01T23:50:00Z").toEpochMilli();

  private static final JsonFactory JSON = new JsonFactory();

  public static void main(String[] arguments) throws Exception {
    int partitionCount = Integer.parseInt(arguments[2]);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
      admin
          .createTopics(List.of(new NewTopic(arguments[1], partitionCount, (short) 1)))
          .all()
          .get();
    }
    IntStream.range(0, partitionCount)
        .parallel()
        .forEach(
            partition ->
                writePartition(
                    arguments[0],
                    arguments[1],
                    partition,
                    partitionCount,
                    Long.parseLong(arguments[3])));
  }

  private static void writePartition(
      String bootstrapServers, String topic, int partition, int partitionCount, long eventCount) {
    var settings = new NexmarkConfiguration();
    settings.numEventGenerators = 1;
    var config = new GeneratorConfig(settings, START_TIME, 0, eventCount, 0);
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "compression.type",
            "lz4",
            "batch.size",
            131072,
            "linger.ms",
            1000,
            "enable.metrics.push",
            false);
    try (var producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (long first = (long) partition * BLOCK_SIZE;
          first < eventCount;
          first += (long) partitionCount * BLOCK_SIZE) {
        var generator =
            new Generator(config.copyWith(0, Math.min(BLOCK_SIZE, eventCount - first), first));
        while (generator.hasNext()) {
          long id = generator.getNextEventId();
          producer.send(
              new ProducerRecord<>(
                  topic, partition, null, encodeEvent(id, generator.next().getValue())));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] encodeEvent(long id, Event event) throws IOException {
    var bytes = new ByteArrayOutputStream(256);
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      if (event.bid != null) {
        json.writeObjectFieldStart("bid");
        json.writeNumberField("id", id);
        json.writeNumberField("auction", event.bid.auction);
        json.writeNumberField("bidder", event.bid.bidder);
        json.writeNumberField("price", event.bid.price);
        json.writeNumberField("date_time", event.bid.dateTime.getMillis());
        json.writeStringField("extra", event.bid.extra);
      } else if (event.newAuction != null) {
        json.writeObjectFieldStart("auction");
        json.writeNumberField("id", event.newAuction.id);
        json.writeStringField("item_name", event.newAuction.itemName);
        json.writeStringField("description", event.newAuction.description);
        json.writeNumberField("initial_bid", event.newAuction.initialBid);
        json.writeNumberField("reserve", event.newAuction.reserve);
        json.writeNumberField("date_time", event.newAuction.dateTime.getMillis());
        json.writeNumberField("expires", event.newAuction.expires.getMillis());
        json.writeNumberField("seller", event.newAuction.seller);
        json.writeNumberField("category", event.newAuction.category);
        json.writeStringField("extra", event.newAuction.extra);
      } else {
        json.writeObjectFieldStart("person");
        json.writeNumberField("id", event.newPerson.id);
        json.writeStringField("name", event.newPerson.name);
        json.writeStringField("email_address", event.newPerson.emailAddress);
        json.writeStringField("credit_card", event.newPerson.creditCard);
        json.writeStringField("city", event.newPerson.city);
        json.writeStringField("state", event.newPerson.state);
        json.writeNumberField("date_time", event.newPerson.dateTime.getMillis());
        json.writeStringField("extra", event.newPerson.extra);
      }
      json.writeEndObject();
      json.writeEndObject();
    }
    return bytes.toByteArray();
  }
}
