package io.keyflow.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import tools.jackson.databind.MappingIterator;

/** Replays a history file through a new {@link Oracle} and {@link AnswerChecker}. */
public final class HistoryChecker {
  /** What a history contained. */
  public record Result(long answerCount, List<AttemptSpans.Span> attemptSpans) {}

  private HistoryChecker() {}

  public static Result checkFile(Path file, Violations violations) throws IOException {
    try (InputStream input = Files.newInputStream(file);
        MappingIterator<HistoryEntry> entries =
            Json.MAPPER
                .readerFor(HistoryEntry.class)
                .readValues(new GZIPInputStream(input, 1 << 16))) {
      if (!entries.hasNextValue() || !(entries.nextValue() instanceof HistoryEntry.Header header)) {
        throw new IOException(file + " does not start with a header.");
      }
      var oracle = new Oracle(header.workload(), header.shard());
      var checker = new AnswerChecker(oracle, violations, HistoryWriter.DISABLED);
      Map<Long, AnswerChecker.Request> pendingRequests = new HashMap<>();
      long answerCount = 0;
      while (entries.hasNextValue()) {
        switch (entries.nextValue()) {
          case HistoryEntry.Header _ -> throw new IOException(file + " has a second header.");
          case HistoryEntry.Produced produced ->
              oracle.setInitialCount(produced.parcelIndex(), produced.scanCount());
          case HistoryEntry.Request request ->
              pendingRequests.put(
                  request.id(), checker.beginRequest(request.parcelIndex(), request.timeMillis()));
          case HistoryEntry.Push push -> {
            checker.checkPush(push.parcelIndex(), push.body().getBytes(UTF_8), push.timeMillis());
            answerCount++;
          }
          case HistoryEntry.Reply reply -> {
            AnswerChecker.Request request = pendingRequests.remove(reply.id());
            if (request == null) {
              throw new IOException("Reply %d in %s has no request.".formatted(reply.id(), file));
            }
            checker.checkReply(
                request, reply.body().getBytes(UTF_8), reply.node(), reply.timeMillis());
            answerCount++;
          }
        }
      }
      checker.checkFinalState();
      return new Result(answerCount, checker.getAttemptSpans().getSpans());
    }
  }
}
