package io.keyflow.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MigrationPushTest {
  @AutoClose private final FakeNode node = new FakeNode();
  @AutoClose private final FakeNode first = new FakeNode();
  @AutoClose private final FakeNode lost = new FakeNode();
  @AutoClose private RawConnection connection;

  @BeforeEach
  void connect() throws IOException {
    node.setTable(FakeNode.createTable("cluster", 1, first, lost, node, lost));
    connection = new RawConnection(node.getAddress().getRespEndpoint());
  }

  @Test
  void listsMovedSlotsBySourceAndDestination() throws IOException {
    connection.executeCommand("HELLO", "3");
    assertThat(setNotifications("ON")).isEqualTo("+OK");

    publishTable(5, first, node);
    assertThat(connection.executeCommand("CLUSTER", "SLOTS")).startsWith("*[");
    assertThat(connection.executeCommand("GET", "a"))
        .isEqualTo(
            ">[+SMIGRATED, :5, *[*[%s, %s, 4096-8191], *[%1$s, %s, 12288-16383]]]",
            lost.getAddress(), first.getAddress(), node.getAddress());
    assertThat(connection.readReply()).startsWith("{\"key\":\"a\"");

    publishTable(6, first, node, first, node);
    publishTable(7, first);
    assertThat(connection.executeCommand("MGET", "a"))
        .isEqualTo(
            ">[+SMIGRATED, :7, *[*[%s, %s, 4096-8191,12288-16383]]]",
            node.getAddress(), first.getAddress());
  }

  @Test
  void sendsNothingWithoutAMoveOrAfterOff() throws IOException {
    connection.executeCommand("HELLO", "3");
    setNotifications("ON");
    publishTable(2, first, lost, node, lost);
    assertThat(connection.executeCommand("GET", "a")).doesNotContain("SMIGRATED");

    assertThat(setNotifications("OFF")).isEqualTo("+OK");
    publishTable(3, first, node);
    assertThat(connection.executeCommand("GET", "a")).doesNotContain("SMIGRATED");
  }

  @Test
  void refusesResp2() throws IOException {
    assertThat(setNotifications("ON")).startsWith("-ERR").contains("HELLO 3");
  }

  /** The status push shows that the connection's event loop has seen the table. */
  private void publishTable(long epoch, FakeNode... owners) throws IOException {
    connection.executeCommand("KF.WATCH");
    node.setTable(FakeNode.createTable("cluster", epoch, owners));
    assertThat(connection.readReply()).startsWith(">[kf.status");
  }

  private String setNotifications(String mode) throws IOException {
    return connection.executeCommand(
        "CLIENT", "MAINT_NOTIFICATIONS", mode, "moving-endpoint-type", "internal-ip");
  }
}
