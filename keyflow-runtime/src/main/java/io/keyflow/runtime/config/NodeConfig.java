package io.keyflow.runtime.config;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.protocol.NodeAddress;
import java.nio.file.Path;

/**
 * The {@code node} section. Construction fills an empty {@code name} and {@code advertisedHost}.
 */
public record NodeConfig(
    @Setting(
            description =
                "Name in status, logs and `keyflow drain`. Default: the advertised address.")
        String name,
    @Setting(
            defaultValue = "127.0.0.1",
            description =
                "Address to bind. Beyond loopback it needs the `security` section or `--insecure`.")
        String listenHost,
    @Setting(
            description =
                "Host that other nodes and clients connect to. Default: `node.listen-host`.")
        String advertisedHost,
    @Setting(
            defaultValue = "7000",
            description = "First of four ports: RESP, HTTP, internal, and Raft or backups.")
        int port,
    @Setting(
            defaultValue = "data",
            description = "Directory of the event log and a coordinator's Raft log. One per node.")
        Path dataDirectory,
    @Setting(
            description =
                "Availability zone, shown in the status. A worker's backups prefer another zone.")
        String zone) {
  public NodeConfig {
    checkSetting(port > 0 && port <= 65_532, "node.port", port, "a port in 1..65532");
    advertisedHost = advertisedHost.isEmpty() ? listenHost : advertisedHost;
    checkSetting(
        advertisedHost.matches("[A-Za-z0-9._:-]+")
            && !advertisedHost.equals("0.0.0.0")
            && !advertisedHost.equals("::"),
        "node.advertised-host",
        advertisedHost,
        "a host name or address that other machines can connect to");
    name = name.isEmpty() ? advertisedHost + ":" + port : name;
    checkSetting(
        name.matches("[A-Za-z0-9._:-]{1,300}"),
        "node.name",
        name,
        "letters, digits and the characters ._:-");
  }

  public NodeAddress getAdvertisedAddress() {
    return new NodeAddress(advertisedHost, port);
  }

  public NodeAddress getListenAddress() {
    return new NodeAddress(listenHost, port);
  }
}
