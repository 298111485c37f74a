package io.keyflow.tests.operations;

import io.keyflow.cli.Installation;
import java.io.IOException;

/** Upgrades this build to {@link NextLevelBuild}, as a later release will. */
class NextLevelUpgradeIT extends RollingUpgradeIT {
  @Override
  Upgrade createUpgrade() throws IOException {
    return new Upgrade(
        Installation.getHome(),
        NextLevelBuild.createDistribution(directory),
        NextLevelBuild.NEXT_LEVEL);
  }
}
