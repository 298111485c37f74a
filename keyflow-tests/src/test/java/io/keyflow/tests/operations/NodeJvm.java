package io.keyflow.tests.operations;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.tests.process.KeyflowProgram;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Inspects the JVM of a local node. */
final class NodeJvm {
  private NodeJvm() {}

  /** Returns the number of live instances by class name, after a full garbage collection. */
  static Map<String, Long> countInstances(LocalNode node) throws Exception {
    Map<String, Long> counts = new TreeMap<>();
    for (String line : runJcmd(node, "GC.class_histogram").lines().toList()) {
      String[] columns = line.strip().split("\\s+", -1);
      if (columns.length >= 4 && columns[0].matches("[0-9]+:")) {
        counts.put(columns[3], Long.parseLong(columns[1]));
      }
    }
    return counts;
  }

  static String runJcmd(LocalNode node, String command) throws Exception {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    return KeyflowProgram.runProcess(
            new ProcessBuilder(jcmd.toString(), Long.toString(node.pid()), command))
        .assertSuccess();
  }
}
