package io.keyflow.worker.shuffle;

import io.keyflow.operators.record.RecordLayout;
import io.keyflow.protocol.backup.TableVersions;
import io.keyflow.protocol.control.KeptKeyGroups;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.routing.KeyGroups;
import io.keyflow.worker.shuffle.ShuffleMessage.Credit;
import io.keyflow.worker.shuffle.ShuffleMessage.Delivery;
import io.keyflow.worker.shuffle.ShuffleMessage.Hello;
import io.keyflow.worker.shuffle.ShuffleMessage.Ping;
import io.keyflow.worker.shuffle.ShuffleMessage.Pong;
import io.keyflow.worker.shuffle.ShuffleMessage.TableUpdate;
import io.keyflow.worker.shuffle.ShuffleMessage.Transfer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes shuffle messages. Integers are big-endian.
 *
 * <pre>
 * frame     = message sendTime:i64 (appended by {@link PeerConnection})
 * message   = 1 sender:i64 receiver:i64 | 2 (ping) | 3 (pong)
 *           | 4 epoch:i64 hopCount:u8 creditCount:u16 credit* (channel:u16 element)*
 *           | 5 tableVersions:protobuf
 * credit    = channel:u16 limit:i64 pauseRequest:u8 offsetsRequested:u8
 * element   = 1 size:i32 records
 *           | 2 checkpoint:i64 base:i64 logged:u8 snapshotBase:i64
 *               keptCount:u8 (size:i32 keptKeyGroups:protobuf)* sourceTime:i64 jobTime:i64
 *           | 3 watermark caughtUp:u8 replayed:u8 readUpTo:i64 due:i64 offsets
 * offsets   = 0 | 1 splitCount:u32 rangeCount:u32 (split:i32 next:i64)*
 *             (split:i32 firstHeld:i64 lastHeld:i64)*
 * watermark = millis:i64 idle:u8 idleReadUpTo:i64 timerLimit:i64 firstJump:i64
 *             event:i64 end:i64 unused:u8
 * </pre>
 */
final class ShuffleCodec {
  private static final byte HELLO = 1;
  private static final byte PING = 2;
  private static final byte PONG = 3;
  private static final byte TRANSFER = 4;
  private static final byte TABLE_UPDATE = 5;

  private static final byte BATCH = 1;
  private static final byte BARRIER = 2;
  private static final byte PROGRESS = 3;

  /** A value of {@code caughtUp} besides 0 and 1. Release 0.3.0 reads it as 1. */
  private static final byte CAUGHT_UP_EXCEPT_CALLS = 2;

  /** No header, credit or element has more bytes than this apart from records and key groups. */
  private static final int MAX_FIELD_BYTES = 64;

  private static final List<PauseRequest> PAUSE_REQUESTS = List.of(PauseRequest.values());

  /** Tells a worker of release 0.3.0 to follow no first jump before its delay has passed. */
  private static final byte AWAIT_FIRST_JUMPS = 2;

  private final ByteBufAllocator allocator;
  private final BatchPool pool;

  ShuffleCodec(ByteBufAllocator allocator, BatchPool pool) {
    this.allocator = allocator;
    this.pool = pool;
  }

  /** Encodes a message and releases its batches. */
  ByteBuf encodeMessage(ShuffleMessage message) {
    return switch (message) {
      case Transfer transfer -> encodeTransfer(transfer);
      case Hello hello ->
          allocator
              .ioBuffer(MAX_FIELD_BYTES)
              .writeByte(HELLO)
              .writeLong(hello.senderIncarnation())
              .writeLong(hello.receiverIncarnation());
      case TableUpdate update ->
          allocator.ioBuffer().writeByte(TABLE_UPDATE).writeBytes(update.versions().toByteArray());
      case Ping _ -> allocator.ioBuffer(MAX_FIELD_BYTES).writeByte(PING);
      case Pong _ -> allocator.ioBuffer(MAX_FIELD_BYTES).writeByte(PONG);
    };
  }

  /** Decodes a frame. The result does not refer to it. */
  ShuffleMessage decodeMessage(ByteBuf frame) throws IOException {
    try {
      byte type = frame.readByte();
      return switch (type) {
        case HELLO -> new Hello(frame.readLong(), frame.readLong());
        case PING -> new Ping();
        case PONG -> new Pong();
        case TABLE_UPDATE -> new TableUpdate(TableVersions.parseFrom(frame.nioBuffer()));
        case TRANSFER -> decodeTransfer(frame);
        default -> throw new IOException("Unknown shuffle message type " + type);
      };
    } catch (IndexOutOfBoundsException e) {
      throw new IOException("Truncated shuffle message", e);
    }
  }

  private ByteBuf encodeTransfer(Transfer transfer) {
    int capacity = MAX_FIELD_BYTES * (1 + transfer.credits().size());
    for (Delivery delivery : transfer.deliveries()) {
      capacity += MAX_FIELD_BYTES + delivery.element().getSizeBytes();
    }
    ByteBuf frame = allocator.ioBuffer(capacity);
    frame.writeByte(TRANSFER).writeLong(transfer.epoch()).writeByte(transfer.hopCount());
    frame.writeShort(transfer.credits().size());
    for (Credit credit : transfer.credits()) {
      frame
          .writeShort(credit.channelId())
          .writeLong(credit.limit())
          .writeByte(PAUSE_REQUESTS.indexOf(credit.pauseRequest()))
          .writeBoolean(credit.areOffsetsRequested());
    }
    for (Delivery delivery : transfer.deliveries()) {
      encodeElement(delivery.element(), frame.writeShort(delivery.channelId()));
    }
    return frame;
  }

  private Transfer decodeTransfer(ByteBuf frame) throws IOException {
    long epoch = frame.readLong();
    int hopCount = frame.readUnsignedByte();
    var credits = new ArrayList<Credit>();
    for (int remaining = frame.readUnsignedShort(); remaining > 0; remaining--) {
      credits.add(
          new Credit(
              frame.readUnsignedShort(),
              frame.readLong(),
              PAUSE_REQUESTS.get(frame.readUnsignedByte()),
              frame.readBoolean()));
    }
    var deliveries = new ArrayList<Delivery>();
    while (frame.isReadable()) {
      deliveries.add(new Delivery(frame.readUnsignedShort(), decodeElement(frame)));
    }
    return new Transfer(epoch, hopCount, credits, deliveries);
  }

  private void encodeElement(StreamElement element, ByteBuf frame) {
    switch (element) {
      case RecordBatch batch -> {
        frame.writeByte(BATCH).writeInt(batch.getSizeBytes());
        frame.writeBytes(batch.getArray(), 0, batch.getSizeBytes());
        pool.releaseBatch(batch);
      }
      case Barrier barrier -> {
        frame
            .writeByte(BARRIER)
            .writeLong(barrier.checkpointId().value())
            .writeLong(barrier.savePlan().baseCheckpointId().value())
            .writeBoolean(barrier.savePlan().isLogged())
            .writeLong(barrier.savePlan().snapshotBaseId().value());
        encodeKeptKeyGroups(barrier.savePlan().keptKeyGroups(), frame);
        frame.writeLong(barrier.sourceTimeMillis()).writeLong(barrier.jobTimeMillis());
      }
      case Progress progress -> {
        encodeWatermark(progress.eventTime(), frame.writeByte(PROGRESS));
        frame
            .writeByte(encodeCatchUp(progress))
            .writeBoolean(progress.isReplayed())
            .writeLong(progress.readUpToNanos())
            .writeLong(progress.dueMillis())
            .writeInt(progress.unfilledIndexes());
        progress.offsets().encode(frame);
      }
    }
  }

  private StreamElement decodeElement(ByteBuf frame) throws IOException {
    byte type = frame.readByte();
    return switch (type) {
      case BATCH -> decodeBatch(frame);
      case BARRIER ->
          new Barrier(
              new CheckpointId(frame.readLong()),
              new SavePlan(
                  new CheckpointId(frame.readLong()),
                  frame.readBoolean(),
                  new CheckpointId(frame.readLong()),
                  decodeKeptKeyGroups(frame)),
              frame.readLong(),
              frame.readLong());
      case PROGRESS -> decodeProgress(frame);
      default -> throw new IOException("Unknown shuffle element type " + type);
    };
  }

  private static int encodeCatchUp(Progress progress) {
    if (!progress.isCaughtUp()) {
      return 0;
    }
    return progress.awaitsCalls() ? CAUGHT_UP_EXCEPT_CALLS : 1;
  }

  private static Progress decodeProgress(ByteBuf frame) throws IOException {
    Watermark watermark = decodeWatermark(frame);
    byte catchUp = frame.readByte();
    return new Progress(
        watermark,
        catchUp != 0,
        frame.readBoolean(),
        frame.readLong(),
        frame.readLong(),
        frame.readInt(),
        InputOffsets.decode(frame),
        catchUp == CAUGHT_UP_EXCEPT_CALLS);
  }

  private static void encodeKeptKeyGroups(List<KeptKeyGroups> sets, ByteBuf frame) {
    frame.writeByte(sets.size());
    for (KeptKeyGroups set : sets) {
      frame.writeInt(set.getSerializedSize()).writeBytes(set.toByteArray());
    }
  }

  private static List<KeptKeyGroups> decodeKeptKeyGroups(ByteBuf frame) throws IOException {
    var sets = new ArrayList<KeptKeyGroups>(0);
    for (int remaining = frame.readUnsignedByte(); remaining > 0; remaining--) {
      int sizeBytes = frame.readInt();
      if (sizeBytes < 0) {
        throw new IOException(
            "The size of a barrier's key groups is %d bytes".formatted(sizeBytes));
      }
      sets.add(KeptKeyGroups.parseFrom(frame.readSlice(sizeBytes).nioBuffer()));
    }
    return sets;
  }

  private RecordBatch decodeBatch(ByteBuf frame) throws IOException {
    int sizeBytes = frame.readInt();
    if (sizeBytes <= 0 || sizeBytes > frame.readableBytes()) {
      throw new IOException(
          "Batch size is %d bytes, expected 1..%d".formatted(sizeBytes, frame.readableBytes()));
    }
    RecordBatch batch = pool.allocateBatch(sizeBytes);
    byte[] records = batch.getArray();
    frame.readBytes(records, 0, sizeBytes);
    for (int start = 0; start < sizeBytes; start += RecordLayout.getRecordSize(records, start)) {
      if (!isValidRecord(records, start, sizeBytes - start)) {
        throw new IOException(
            "Malformed record at index %d of a batch of %d bytes".formatted(start, sizeBytes));
      }
    }
    return batch;
  }

  private static boolean isValidRecord(byte[] records, int start, int remainingBytes) {
    if (remainingBytes < RecordLayout.HEADER_BYTES) {
      return false;
    }
    int recordSize = RecordLayout.getRecordSize(records, start);
    return recordSize <= remainingBytes
        && recordSize >= RecordLayout.HEADER_BYTES + RecordLayout.getKeyLength(records, start)
        && RecordLayout.getKeyGroup(records, start) < KeyGroups.COUNT;
  }

  private static void encodeWatermark(Watermark watermark, ByteBuf frame) {
    frame
        .writeLong(watermark.millis())
        .writeBoolean(watermark.isIdle())
        .writeLong(watermark.idleReadUpToNanos())
        .writeLong(watermark.timerLimitMillis())
        .writeLong(watermark.firstJumpMillis())
        .writeLong(watermark.eventMillis())
        .writeLong(watermark.endMillis())
        .writeByte(AWAIT_FIRST_JUMPS);
  }

  private static Watermark decodeWatermark(ByteBuf frame) {
    var watermark =
        new Watermark(
            frame.readLong(),
            frame.readBoolean(),
            frame.readLong(),
            frame.readLong(),
            frame.readLong(),
            frame.readLong(),
            frame.readLong());
    frame.skipBytes(1);
    return watermark;
  }
}
