package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives each view name an index that no deployment changes, so that waiting queries and
 * subscriptions keep their meaning. Thread-safe.
 */
final class ViewCatalog {
  /** The views of one job. */
  static final class JobViews {
    /** The instance that the backend has returned. A view's position in it is its backend index. */
    final List<String> names;

    private final ByteBuf[] encodedNames;
    private final int[] viewIndexes;
    private final int[] backendIndexesByView;

    private JobViews(List<String> names, List<String> allNames) {
      this.names = names;
      encodedNames =
          names.stream()
              .map(name -> Unpooled.wrappedBuffer(name.getBytes(UTF_8)))
              .toArray(ByteBuf[]::new);
      viewIndexes = names.stream().mapToInt(allNames::indexOf).toArray();
      backendIndexesByView = allNames.stream().mapToInt(names::indexOf).toArray();
    }

    /** Returns the index of the view named at {@code offset}, or -1. */
    int findView(ByteBuf buffer, int offset, int length) {
      for (int index = 0; index < encodedNames.length; index++) {
        ByteBuf name = encodedNames[index];
        if (name.readableBytes() == length && ByteBufUtil.equals(name, 0, buffer, offset, length)) {
          return viewIndexes[index];
        }
      }
      return -1;
    }

    /** Returns the index of the default view, or -1 if the job has no view. */
    int getDefaultViewIndex() {
      return viewIndexes.length == 0 ? -1 : viewIndexes[0];
    }

    /** Returns -1 if the job lacks the view. */
    int getBackendIndex(int viewIndex) {
      return viewIndex >= 0 && viewIndex < backendIndexesByView.length
          ? backendIndexesByView[viewIndex]
          : -1;
    }
  }

  private final List<String> allNames = new ArrayList<>();
  private final Consumer<List<String>> changeListener;
  private volatile JobViews latest;

  /**
   * {@code changeListener} gets the names by view index, before any query has a new job's views.
   */
  ViewCatalog(List<String> names, Consumer<List<String>> changeListener) {
    this.changeListener = changeListener;
    latest = addViews(names);
  }

  @SuppressWarnings("ReferenceEquality")
  JobViews getViews(List<String> names) {
    JobViews views = latest;
    return views.names == names ? views : changeViews(names);
  }

  synchronized String getName(int viewIndex) {
    return allNames.get(viewIndex);
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized JobViews changeViews(List<String> names) {
    if (latest.names != names) {
      latest = addViews(names);
    }
    return latest;
  }

  private JobViews addViews(List<String> names) {
    names.stream().filter(name -> !allNames.contains(name)).toList().forEach(allNames::add);
    changeListener.accept(List.copyOf(allNames));
    return new JobViews(names, allNames);
  }
}
