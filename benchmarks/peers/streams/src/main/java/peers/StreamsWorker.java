package peers;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.*;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.errors.InvalidStateStoreException;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.*;

/**
 * Kafka Streams instance with a pipelined binary query endpoint. Arguments: workerIndex, "default"
 * or "tuned", then KEY=VALUE overrides.
 *
 * <p>Request: partition (1 byte; -1 lists the active partitions), key length (1 byte), key.
 * Response: length (1 byte; -1 means unavailable), value.
 */
public final class StreamsWorker {
  /**
   * Stores one history entry per key, so that a scan adds about 170 bytes to the changelogs, not 2
   * KB.
   */
  private static final class ParcelProcessor implements Processor<byte[], byte[], Void, Void> {
    private KeyValueStore<byte[], byte[]> summaryStore;
    private KeyValueStore<byte[], byte[]> historyStore;

    @Override
    public void init(ProcessorContext<Void, Void> context) {
      summaryStore = context.getStateStore("summary");
      historyStore = context.getStateStore("history");
    }

    @Override
    public void process(Record<byte[], byte[]> record) {
      byte[] previous = summaryStore.get(record.key());
      byte[] summary = Parcels.updateSummary(previous, record.value());
      summaryStore.put(record.key(), summary);
      if (previous == null) {
        byte[] history = Parcels.preloadHistory(record.value());
        for (int i = 1; i < Parcels.HISTORY_LENGTH; i++) {
          putHistoryEntry(
              record.key(),
              i,
              Arrays.copyOfRange(history, i * Parcels.SCAN_BYTES, (i + 1) * Parcels.SCAN_BYTES));
        }
      }
      putHistoryEntry(record.key(), Parcels.getHistoryIndex(summary), record.value());
      ProgressCounter.APPLIED_SCANS.increment();
    }

    private void putHistoryEntry(byte[] parcelId, int historyIndex, byte[] scan) {
      byte[] key = Arrays.copyOf(parcelId, parcelId.length + 1);
      key[parcelId.length] = (byte) historyIndex;
      historyStore.put(key, scan);
    }
  }

  private static final class QueryHandler extends ByteToMessageDecoder {
    private final KafkaStreams streams;
    private final Map<Integer, ReadOnlyKeyValueStore<byte[], byte[]>> stores = new HashMap<>();

    QueryHandler(KafkaStreams streams) {
      this.streams = streams;
    }

    private byte[] readSummary(int partition, byte[] key) {
      return stores
          .computeIfAbsent(
              partition,
              unused ->
                  streams.store(
                      StoreQueryParameters.fromNameAndType(
                              "summary", QueryableStoreTypes.<byte[], byte[]>keyValueStore())
                          .withPartition(partition)))
          .get(key);
    }

    private byte[] listActivePartitions() {
      byte[] isActive = new byte[Parcels.PARTITION_COUNT];
      for (int partition = 0; partition < isActive.length; partition++) {
        try {
          readSummary(partition, new byte[1]);
          isActive[partition] = 1;
        } catch (InvalidStateStoreException exception) {
          isActive[partition] = 0;
        }
      }
      return isActive;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
      ByteBuf output = context.alloc().buffer();
      while (input.readableBytes() >= 2
          && input.readableBytes() >= 2 + input.getByte(input.readerIndex() + 1)) {
        int partition = input.readByte();
        byte[] key = new byte[input.readByte()];
        input.readBytes(key);
        try {
          byte[] value = partition < 0 ? listActivePartitions() : readSummary(partition, key);
          if (value == null) output.writeByte(0);
          else output.writeByte(value.length).writeBytes(value);
        } catch (RuntimeException exception) {
          output.writeByte(-1);
        }
      }
      context.writeAndFlush(output);
    }
  }

  public static void main(String[] args) throws Exception {
    int port = 19400 + Integer.parseInt(args[0]);
    Properties settings = new Properties();
    settings.put("application.id", "parcels");
    settings.put("bootstrap.servers", Parcels.BOOTSTRAP_SERVERS);
    settings.put("application.server", "127.0.0.1:" + port);
    settings.put("enable.metrics.push", "false");
    settings.put("topology.description.push.enabled", "false");
    settings.put("processing.guarantee", "exactly_once_v2");
    settings.put("state.dir", "data/streams" + args[0]);
    settings.put("num.stream.threads", "2");
    settings.put("statestore.cache.max.bytes", "0");
    settings.put("default.key.serde", Serdes.ByteArraySerde.class);
    settings.put("default.value.serde", Serdes.ByteArraySerde.class);
    settings.put("producer.compression.type", "lz4");
    settings.put("producer.batch.size", "262144");
    settings.put("consumer.max.poll.records", "5000");
    settings.put("poll.ms", "10");
    if (args[1].equals("tuned")) {
      settings.put("consumer.session.timeout.ms", "3000");
      settings.put("consumer.heartbeat.interval.ms", "500");
      settings.put("producer.transaction.timeout.ms", "4000");
    }
    for (int i = 2; i < args.length; i++)
      settings.put(args[i].split("=")[0], args[i].split("=")[1]);

    StreamsBuilder builder = new StreamsBuilder();
    for (var supplier :
        List.of(
            Stores.inMemoryKeyValueStore("summary"), Stores.persistentKeyValueStore("history"))) {
      builder.addStateStore(
          Stores.keyValueStoreBuilder(supplier, Serdes.ByteArray(), Serdes.ByteArray()));
    }
    builder.<byte[], byte[]>stream(Parcels.TOPIC)
        .map(
            (unused, json) -> {
              byte[] scan = new byte[Parcels.SCAN_BYTES];
              return KeyValue.pair(
                  Parcels.parseScan(json, scan).getBytes(StandardCharsets.UTF_8), scan);
            })
        .repartition(Repartitioned.as("by-parcel"))
        .process(ParcelProcessor::new, "summary", "history");
    KafkaStreams streams = new KafkaStreams(builder.build(), settings);
    streams.setUncaughtExceptionHandler(exception -> StreamThreadExceptionResponse.REPLACE_THREAD);
    streams.start();
    new ServerBootstrap()
        .group(new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()))
        .channel(NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new QueryHandler(streams));
              }
            })
        .bind("127.0.0.1", port)
        .sync();
  }
}
