package io.keyflow.state.store;

import io.keyflow.state.log.SaveTracker;
import io.keyflow.state.log.Snapshotter;
import io.keyflow.state.log.UndoLog;
import io.keyflow.state.table.TableSchema;
import java.util.BitSet;

/**
 * The parts of a {@link KeyedStore} that pass to the store of the next job. None refers to a store
 * or to a job's classes, so an earlier job can be unloaded.
 */
final class StoreContents {
  final KeyGroupDirectory directory = new KeyGroupDirectory(StoreFactory.KEY_GROUP_LIMIT);
  final KeyGroupDirectory retired = new KeyGroupDirectory(StoreFactory.KEY_GROUP_LIMIT);
  final PageMaintenance pageMaintenance = new PageMaintenance(directory);
  final TimerIndex timerIndex = new TimerIndex();
  final BitSet droppedWithUndoRecords = new BitSet();
  final SaveTracker saves = new SaveTracker();
  final UndoLog undoLog;
  final Snapshotter snapshotter;
  final ExpiryClock clock;
  final KeyWatches watches;

  StoreContents(TableSchema schema, long minUndoLimitBytes) {
    undoLog = new UndoLog(schema, minUndoLimitBytes);
    snapshotter = new Snapshotter(schema, minUndoLimitBytes);
    clock = new ExpiryClock(schema.getLayout());
    watches = new KeyWatches(schema, directory::findGroup, clock);
  }
}
