package io.keyflow.server.config;

import io.keyflow.runtime.config.Setting;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** The {@code job} section. */
public record JobConfig(
    @Setting(
            description =
                "The job's jar, identical on every node. Default: the bundled examples. After `keyflow deploy`, the deployed job replaces this section, `sources` and `sinks`.")
        Optional<Path> jar,
    @Setting(
            defaultValue = "io.keyflow.examples.ParcelTrackingJob",
            description = "The class that implements `io.keyflow.api.Job`.")
        String className,
    @Setting(
            description =
                "Values that the job reads while it defines its graph. Identical on every node.")
        Map<String, String> parameters) {}
