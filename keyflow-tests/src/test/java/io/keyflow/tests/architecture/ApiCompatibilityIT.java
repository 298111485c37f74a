package io.keyflow.tests.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.Installation;
import japicmp.cmp.JApiCmpArchive;
import japicmp.cmp.JarArchiveComparator;
import japicmp.cmp.JarArchiveComparatorOptions;
import japicmp.model.AccessModifier;
import japicmp.model.JApiBehavior;
import japicmp.model.JApiClass;
import japicmp.model.JApiCompatibility;
import japicmp.model.JApiField;
import japicmp.model.JApiParameter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the distribution's public jars with those of every release, using japicmp. */
class ApiCompatibilityIT {
  private static final Path RELEASED_DIRECTORY = Path.of("src/test/resources/release-0.1.0");

  /** Each entry needs a reason here and an upgrade step in CHANGELOG.md. */
  private static final List<String> ACCEPTED_BREAKS_SINCE_C92D8E4 = List.of();

  private static final List<String> ACCEPTED_BREAKS_SINCE_4909EF5 =
      List.of(
          // The record gained a failure policy. Only JobBuilder creates it in documented use.
          "io.keyflow.api.graph.SourceNode.SourceNode(String, SourceFormat, EventTime, Source, List): CONSTRUCTOR_REMOVED",
          // These undocumented accessors would now return the ownership epoch, and not the attempt.
          "io.keyflow.routing.LocationTable.getAttempt(): METHOD_REMOVED",
          "io.keyflow.routing.NodeStatus.attempt(): METHOD_REMOVED");

  /** These guessed a split's identity. SplitEnumerator.compareSplits replaces them. */
  private static final Pattern ACCEPTED_BREAKS_SINCE_084E2116 =
      Pattern.compile(
          "io\\.keyflow\\.api\\.connector\\.(Source\\.isBackupName|PositionVerifier"
              + "(\\$Match|\\.(matchSplit|mayBeCopy|mayBeEditedCopy|mayBeRotatedEdit)))\\b.*_REMOVED");

  /** The engine's plans of an eager conversion, in every release. JobComparison replaces them. */
  private static final Pattern ACCEPTED_MIGRATION_BREAKS =
      Pattern.compile("io\\.keyflow\\.api\\.evolution\\.(Job|Stage)Migration\\b.*");

  /**
   * Only the engine implements these interfaces in documented use, and only it rendered a view,
   * which now needs the query's parameters.
   */
  private static final Pattern ACCEPTED_SORTED_MAP_BREAKS =
      Pattern.compile(
          "io\\.keyflow\\.api\\.((function\\.KeyedContext|state\\.StateReader)"
              + "\\.get\\(SortedMapStateDescriptor\\)|graph\\.View\\.renderJson\\().*");

  @Test
  void publicModulesHaveOnlyTheAcceptedBreaks() throws IOException {
    List<JApiCmpArchive> jars = findPublicJars("api", "codec", "client", "routing", "testkit");
    assertThat(listBreaks("4909ef5", jars))
        .containsExactlyInAnyOrderElementsOf(ACCEPTED_BREAKS_SINCE_4909EF5);
    assertThat(listBreaks("c92d8e4", jars))
        .containsExactlyInAnyOrderElementsOf(ACCEPTED_BREAKS_SINCE_C92D8E4);
    assertThat(listBreaks("../release-0.2.0/472c5287", jars)).isEmpty();
    assertThat(listBreaks("../release-0.2.1/084e2116", jars))
        .filteredOn(ACCEPTED_BREAKS_SINCE_084E2116.asMatchPredicate().negate())
        .isEmpty();
    assertThat(listBreaks("../release-0.3.0/ed64f5b8/api", jars)).isEmpty();
  }

  /**
   * With the version of a release, the archive would be unpacked over that release's installation.
   */
  @Test
  void distributionHasAnotherVersionThanEveryRelease() {
    String version = Installation.getHome().getFileName().toString().replace("keyflow-", "");

    assertThat(version).matches("\\d+\\.\\d+\\.\\d+.*");
    assertThat(RELEASED_DIRECTORY.resolveSibling("release-" + version)).doesNotExist();
  }

  @Test
  void reportsTheClassesOfAMissingModule() throws IOException {
    assertThat(listBreaks("c92d8e4", findPublicJars("api", "codec", "client", "routing")))
        .contains("io.keyflow.testkit.JobHarness: CLASS_REMOVED");
  }

  private static List<JApiCmpArchive> findPublicJars(String... modules) throws IOException {
    List<JApiCmpArchive> jars = new ArrayList<>();
    for (String module : modules) {
      jars.addAll(findJars(Installation.getHome().resolve("maven/io/keyflow/keyflow-" + module)));
    }
    return jars;
  }

  private static List<JApiCmpArchive> findJars(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.toString().endsWith(".jar"))
          .map(file -> new JApiCmpArchive(file.toFile(), "n.a."))
          .toList();
    }
  }

  /** Returns the changes that break source or binary compatibility. */
  private static List<String> listBreaks(String commit, List<JApiCmpArchive> jars)
      throws IOException {
    var options = new JarArchiveComparatorOptions();
    // Package-private classes of the testkit implement interfaces of this internal module.
    options
        .getIgnoreMissingClasses()
        .setIgnoreMissingClassRegularExpression(
            List.of(Pattern.compile("io\\.keyflow\\.operators\\..*")));
    var comparator = new JarArchiveComparator(options);
    List<String> breaks = new ArrayList<>();
    for (JApiClass type : comparator.compare(findJars(RELEASED_DIRECTORY.resolve(commit)), jars)) {
      Stream.of(
              List.of(type, type.getSuperclass()),
              type.getInterfaces(),
              type.getConstructors().stream().filter(ApiCompatibilityIT::wasAccessible).toList(),
              type.getMethods(),
              type.getFields())
          .<JApiCompatibility>flatMap(List::stream)
          .forEach(element -> breaks.addAll(describeBreaks(type, element)));
    }
    breaks.removeIf(ACCEPTED_MIGRATION_BREAKS.asMatchPredicate());
    breaks.removeIf(ACCEPTED_SORTED_MAP_BREAKS.asMatchPredicate());
    return breaks;
  }

  private static boolean wasAccessible(JApiBehavior behavior) {
    return behavior
        .getAccessModifier()
        .getOldModifier()
        .filter(
            modifier ->
                modifier == AccessModifier.PRIVATE || modifier == AccessModifier.PACKAGE_PROTECTED)
        .isEmpty();
  }

  private static List<String> describeBreaks(JApiClass type, JApiCompatibility element) {
    String member =
        switch (element) {
          case JApiBehavior behavior ->
              "." + behavior.getName().replaceAll(".*\\.", "") + describeParameters(behavior);
          case JApiField field -> "." + field.getName();
          default -> "";
        };
    return element.getCompatibilityChanges().stream()
        .filter(change -> !change.isBinaryCompatible() || !change.isSourceCompatible())
        .map(change -> type.getFullyQualifiedName() + member + ": " + change.getType())
        .toList();
  }

  private static String describeParameters(JApiBehavior behavior) {
    List<String> types = behavior.getParameters().stream().map(JApiParameter::getType).toList();
    return "(" + String.join(", ", types).replaceAll("\\w+\\.", "") + ")";
  }
}
