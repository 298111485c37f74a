package io.keyflow.state.store;

import io.keyflow.state.UnsavedChange;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.log.SaveTracker;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.KeyGroupLookup;
import io.keyflow.state.table.SequenceLock;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Locates one key and runs copying code under its key group's sequence lock, with retries (K1). If
 * the key is cold and its record is present, the code sees the record's entries in a private key
 * group.
 *
 * <p>Thread ownership: one reader thread.
 */
final class ReadSection {
  /** How {@link #runCopy} ended. */
  enum Outcome {
    VALID,
    NOT_OWNED,
    BUSY
  }

  private static final int OPTIMISTIC_ATTEMPTS = 2;
  private static final int SPINNING_ATTEMPTS = 256;
  private static final int MAX_ATTEMPTS = 20_000;

  /**
   * How long a read goes on after {@link #MAX_ATTEMPTS}. On a free core those take a few
   * milliseconds, which a writer that was preempted in its section can wait for another core.
   */
  private static final long WRITER_TIMEOUT_NANOS = 500_000_000;

  /** An attempt that copies more holds up the writer noticeably, so few of them may fail. */
  private static final int LARGE_COPY_BYTES = 1 << 20;

  private static final int MAX_LARGE_ATTEMPTS = 8;

  /** A copy that these attempts have not finished needs more than a short pause of the writer. */
  private static final int SHORT_PAUSE_ATTEMPTS = OPTIMISTIC_ATTEMPTS + 1;

  private static final long MAX_SLEEP_NANOS = 2_000_000_000;

  /** Following a map's link takes as long as copying this many consecutive bytes. */
  private static final int PAUSE_BYTES_PER_MAP_ENTRY = 256;

  private static final int MAX_PAUSE_BYTES = 64 << 20;
  private static final int BYTES_PER_RENEWAL = 4 << 10;

  private final TableSchema schema;
  private final KeyGroupLookup groups;
  private final ExpiryClock clock;
  private final EntryKey key;
  private final EntryKey headerKey;
  private final ColdRecordDecoder decoder;
  private final Map<ColdAddress, ColdRecord> coldRecords = new HashMap<>();

  /** The chunks that the latest attempt has lacked. */
  private final List<ColdAddress> missingChunks = new ArrayList<>();

  /** Has the entries of the key's record from its first use until {@link #finishRead}. */
  private final KeyGroup recordGroup;

  private KeyGroup group;
  private long recordEntry = Memory.NULL;
  private @Nullable ColdAddress recordAddress;

  /** The key's own record, if it is cold and that is missing. */
  private @Nullable ColdAddress coldAddress;

  private long missingChunkBytes;

  /** The key group and stamp at which {@code entry} was located, or null for a new key. */
  private @Nullable KeyGroup locatedGroup;

  private long locatedStamp;
  private int keyGroupId;
  private long stamp;
  private long entry;
  private long heldHeaderEntry;
  private long version;
  private long timestamp;
  private boolean hasRootEntry;
  private boolean isExpired;
  private boolean isPausingWriter;
  private volatile boolean isWaitingForWriter;

  // The progress of the current attempt.
  private long copiedBytes;
  private long nextRenewalBytes;
  private long mapPauseBytes;

  ReadSection(TableSchema schema, KeyGroupLookup groups, ExpiryClock clock) {
    this.schema = schema;
    this.groups = groups;
    this.clock = clock;
    this.key = new EntryKey(schema);
    this.headerKey = new EntryKey(schema);
    this.group = new KeyGroup(0, schema);
    this.recordGroup = new KeyGroup(0, schema);
    this.decoder = new ColdRecordDecoder(schema);
  }

  void selectKey(int keyGroup, byte[] array, int offset, int length) {
    keyGroupId = keyGroup;
    locatedGroup = null;
    key.wrapBytes(Entry.ROOT, array, offset, length);
  }

  /**
   * Runs {@code copy} until it has run without a concurrent write. It may see arbitrary bytes, and
   * must pass each length through {@link #validateLength}.
   */
  Outcome runCopy(Runnable copy) {
    try {
      return runAttempts(copy);
    } finally {
      if (isWaitingForWriter) {
        isWaitingForWriter = false;
      }
    }
  }

  /** Returns whether {@link #runCopy} has stopped spinning and yields. Any thread may call this. */
  boolean isWaitingForWriter() {
    return isWaitingForWriter;
  }

  private Outcome runAttempts(Runnable copy) {
    int largeAttemptCount = 0;
    long deadlineNanos = 0;
    long awaitedStamp = 0;
    long sleptNanos = 0;
    for (int attempt = 0;
        largeAttemptCount < MAX_LARGE_ATTEMPTS && sleptNanos < MAX_SLEEP_NANOS;
        attempt++) {
      if (attempt == MAX_ATTEMPTS) {
        deadlineNanos = System.nanoTime() + WRITER_TIMEOUT_NANOS;
        awaitedStamp = stamp;
      } else if (attempt > MAX_ATTEMPTS && System.nanoTime() - deadlineNanos >= 0) {
        group.getLock().markWriterStalled(awaitedStamp);
        break;
      }
      copiedBytes = 0;
      mapPauseBytes = 0;
      KeyGroup currentGroup = groups.findGroup(keyGroupId);
      if (currentGroup == null) {
        return Outcome.NOT_OWNED;
      }
      group = currentGroup;
      if (isPausingWriter || attempt >= OPTIMISTIC_ATTEMPTS) {
        pauseWriter();
      }
      if (tryCopy(copy)) {
        // A later job may have written what this reader cannot convert.
        return schema.equals(group.getSchema()) ? Outcome.VALID : Outcome.NOT_OWNED;
      }
      // Replies are in order, so a wait for each read would delay those of all other keys.
      if (group.getLock().isWriterStalled()) {
        break;
      }
      largeAttemptCount += copiedBytes > LARGE_COPY_BYTES ? 1 : 0;
      if (attempt >= SHORT_PAUSE_ATTEMPTS
          && (copiedBytes > BYTES_PER_RENEWAL || mapPauseBytes > 0)) {
        sleptNanos += sleepForWriter(group.getLock().computeLongPauseDelayNanos());
      }
      backOff(attempt);
    }
    return Outcome.BUSY;
  }

  /** Returns whether no write section has been open since the last copy began. */
  boolean isUnchanged() {
    return group.getLock().isReadValid(stamp);
  }

  /** Returns {@code length} if everything read so far is valid, and otherwise ends the attempt. */
  int validateLength(int length) {
    if (!group.getLock().isReadValid(stamp)) {
      throw new ReadConflictException();
    }
    copiedBytes += length;
    if (isPausingWriter && (mapPauseBytes == 0 || copiedBytes >= nextRenewalBytes)) {
      nextRenewalBytes = copiedBytes + BYTES_PER_RENEWAL;
      group.getLock().requestPause(Math.clamp(mapPauseBytes + length, 0, MAX_PAUSE_BYTES));
    }
    return length;
  }

  /**
   * Makes the next pauses long enough for a whole map. With a short pause per entry, any preemption
   * of the reader would fail the copy.
   */
  void expectMapEntries(int entryCount) {
    mapPauseBytes = (long) entryCount * PAUSE_BYTES_PER_MAP_ENTRY;
    nextRenewalBytes = 0;
  }

  boolean isPausingWriter() {
    return isPausingWriter;
  }

  /** Leaves the writer undisturbed for {@code durationNanos}, and returns that. */
  long sleepForWriter(long durationNanos) {
    if (durationNanos > 0) {
      resumeWriter();
      isWaitingForWriter = true;
      LockSupport.parkNanos(durationNanos);
      isWaitingForWriter = false;
    }
    return durationNanos;
  }

  void pauseWriter() {
    isPausingWriter = true;
    group.getLock().requestPause(0);
  }

  void resumeWriter() {
    if (isPausingWriter) {
      isPausingWriter = false;
      group.getLock().cancelPause();
    }
  }

  /** Must follow each read. */
  void finishRead() {
    resumeWriter();
    if (recordEntry != Memory.NULL) {
      recordEntry = Memory.NULL;
      recordGroup.clear();
    }
  }

  void addColdRecord(ColdRecord record) {
    coldRecords.put(record.getAddress(), record);
  }

  void clearColdRecords() {
    coldRecords.clear();
  }

  /** Returns the record of a chunk, or notes that it is missing. */
  @Nullable ColdRecord findRecord(ColdAddress address, int sizeBytes) {
    ColdRecord record = coldRecords.get(address);
    if (record == null) {
      missingChunks.add(address);
      missingChunkBytes += sizeBytes;
    }
    return record;
  }

  /** Returns whether the last copy is incomplete, because it has lacked a record. */
  boolean hasMissingRecords() {
    return coldAddress != null || missingChunkBytes > 0;
  }

  MissingRecords getMissingRecords() {
    return coldAddress != null
        ? new MissingRecords(List.of(coldAddress), coldAddress.length())
        : new MissingRecords(List.copyOf(missingChunks), missingChunkBytes);
  }

  /** Returns the store's key group, which has the prefixes of the key's lists. */
  KeyGroup getStoredGroup() {
    return group;
  }

  EntryKey getKey() {
    return key;
  }

  /** Returns the key group that has {@link #getEntry} and its map entries. */
  KeyGroup getGroup() {
    return recordEntry != Memory.NULL && entry == recordEntry ? recordGroup : group;
  }

  /**
   * Returns the root entry, or the null address if the key is absent, has expired or needs its
   * record.
   */
  long getEntry() {
    return entry;
  }

  /** Returns the null address unless the key is held. */
  long getHeldHeaderEntry() {
    return heldHeaderEntry;
  }

  long getVersion() {
    return version;
  }

  /** Returns the timestamp of {@link #getEntry}, which must exist. */
  long getTimestamp() {
    return timestamp;
  }

  /** See {@link KeyReader#findUnsavedChange}. */
  @Nullable UnsavedChange findUnsavedChange(SaveTracker saves) {
    if (!hasRootEntry) {
      return saves.findUnsavedRemoval(group);
    }
    return isExpired
        ? saves.findUnsavedExpiry(group, timestamp)
        : saves.findUnsavedEntry(group, timestamp);
  }

  private boolean tryCopy(Runnable copy) {
    SequenceLock lock = group.getLock();
    stamp = lock.beginRead();
    if (!lock.isReadValid(stamp)) {
      return false;
    }
    if (missingChunkBytes > 0) {
      missingChunkBytes = 0;
      missingChunks.clear();
    }
    try {
      if (!group.equals(locatedGroup) || stamp != locatedStamp) {
        locateKey();
        locatedGroup = group;
        locatedStamp = stamp;
      }
      copy.run();
    } catch (ReadConflictException | IndexOutOfBoundsException e) {
      if (lock.isReadValid(stamp)) {
        throw e;
      }
    }
    return lock.isReadValid(stamp);
  }

  private void locateKey() {
    heldHeaderEntry = group.findHeldHeader(key, headerKey);
    entry = group.hasListParts() && key.isListPart() ? Memory.NULL : group.findEntry(key);
    coldAddress = null;
    hasRootEntry = entry != Memory.NULL;
    timestamp = hasRootEntry ? Entry.getTimestamp(entry) : 0;
    isExpired = hasRootEntry && clock.isHidden(group, timestamp);
    if (!hasRootEntry) {
      version = group.getVersionFloor();
    } else if (isExpired) {
      // The removal will raise the version floor to at least this value.
      version = Entry.getVersion(entry) + 1;
      entry = Memory.NULL;
    } else {
      version = Entry.getVersion(entry);
      if (Entry.isStub(entry)) {
        locateColdKey();
      } else if (schema.hasOnlyDroppedStates(entry)) {
        entry = Memory.NULL;
      }
    }
  }

  private void locateColdKey() {
    ColdAddress address = group.findColdAddress(entry);
    entry = Memory.NULL;
    if (!group.getLock().isReadValid(stamp)) {
      throw new ReadConflictException();
    }
    ColdRecord record = coldRecords.get(address);
    if (record == null
        || (recordEntry != Memory.NULL && !record.getAddress().equals(recordAddress))) {
      coldAddress = address;
    } else if (recordEntry != Memory.NULL) {
      entry = recordEntry;
    } else if (schema.equals(group.getSchema())) {
      decoder.checkRecord(record, key, version);
      if (decoder.hasState(record)) {
        recordEntry = decoder.copyRecord(record, timestamp, recordGroup);
        recordAddress = address;
        entry = recordEntry;
      }
    }
  }

  /** A section that stays open suggests that the writer is waiting for this processor. */
  @SuppressWarnings("ThreadPriorityCheck")
  private void backOff(int attempt) {
    if (attempt < SPINNING_ATTEMPTS) {
      Thread.onSpinWait();
    } else {
      isWaitingForWriter = true;
      Thread.yield();
    }
  }
}
