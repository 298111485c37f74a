package io.keyflow.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.server.config.JobConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

class LoadedJobTest {
  private static final String JOB_SOURCE =
      """
      import io.keyflow.api.*;
      import io.keyflow.api.codec.Codecs;

      public class SampleJob implements Job {
        static class LoadedLater {}

        public void define(JobBuilder job) {
          job.readJson("words", String.class)
              .keyBy(String.class, word -> word)
              .process("stage", (word, context) -> {})
              .withView("view", Codecs.LONG, state -> 1L);
        }
      }
      """;

  @Test
  void loadsClassesAfterTheJarIsOverwritten(@TempDir Path classes, @TempDir Path directory)
      throws Exception {
    Path jar = directory.resolve("job.jar");
    runTool("javac", Files.writeString(classes.resolve("SampleJob.java"), JOB_SOURCE).toString());
    runTool("jar", "cf", jar.toString(), "-C", classes.toString(), ".");
    LoadedJob job =
        LoadedJob.loadCopy(
            new JobConfig(Optional.of(jar), "SampleJob", Map.of()),
            directory.resolve("default.jar"),
            directory);
    Object viewFunction = job.graph().stages().getFirst().views().getFirst().function();

    Files.writeString(jar, "another jar");

    assertThat(
            viewFunction.getClass().getClassLoader().loadClass("SampleJob$LoadedLater").getName())
        .isEqualTo("SampleJob$LoadedLater");
  }

  @Test
  void jobUsesItsOwnLibrariesButTheTypesThatItSharesWithKeyflow(
      @TempDir Path classes, @TempDir Path directory) throws Exception {
    Map<String, String> sources =
        Map.of(
            "Any.java",
                "package com.google.protobuf; public class Any { public static String getName() { return \"bundled\"; } }",
            "Logger.java", "package org.slf4j; public interface Logger {}",
            "SampleJob.java",
                JOB_SOURCE
                    .replace("\"words\"", "com.google.protobuf.Any.getName()")
                    .replace(
                        "\"stage\"", "Thread.currentThread().getContextClassLoader().getName()"));
    List<String> arguments = new ArrayList<>(List.of("-d", classes.toString()));
    for (var source : sources.entrySet()) {
      arguments.add(
          Files.writeString(directory.resolve(source.getKey()), source.getValue()).toString());
    }
    Path jar = directory.resolve("job.jar");
    runTool("javac", arguments.toArray(String[]::new));
    runTool("jar", "cf", jar.toString(), "-C", classes.toString(), ".");

    LoadedJob job = LoadedJob.load(new JobConfig(Optional.of(jar), "SampleJob", Map.of()), jar);

    assertThat(job.graph().sources().getFirst().name()).isEqualTo("bundled");
    assertThat(job.graph().stages().getFirst().name()).as("context class loader").isEqualTo("job");
    assertThat(job.classLoader().loadClass("org.slf4j.Logger")).isSameAs(Logger.class);
    assertThat(job.classLoader().getResource("com/google/protobuf/Any.class").toString())
        .contains("job.jar");
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
