package io.keyflow.bench.load;

import io.keyflow.bench.check.AnswerChecker;
import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.check.Oracle;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.ParcelPopulation;
import io.keyflow.bench.workload.Workload;

/** The thread-safe objects that all producers and readers of one load process share. */
record LoadContext(
    Workload workload,
    ParcelPopulation population,
    LoadTarget target,
    Oracle oracle,
    AnswerChecker checker,
    Violations violations,
    HistoryWriter history,
    Timeline timeline) {}
