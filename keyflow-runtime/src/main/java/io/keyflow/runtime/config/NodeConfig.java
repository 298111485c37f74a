package io.keyflow.runtime.config;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.protocol.NodeAddress;
import java.nio.file.Path;

/**
 * The {@code node} section. Construction fills an empty {@code name}, {@code advertisedHost} and
 * client address.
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
    @Setting(description = "Host that other nodes connect to. Default: `node.listen-host`.")
        String advertisedHost,
    @Setting(
            defaultValue = "7000",
            description = "First of four ports: RESP, HTTP, internal, and Raft or backups.")
        int port,
    @Setting(
            description =
                "Host to which redirects and location tables send clients. Default: `node.advertised-host`.")
        String clientHost,
    @Setting(
            defaultValue = "0",
            description =
                "RESP port at `node.client-host`, followed by the HTTP port. 0 means `node.port`.")
        int clientPort,
    @Setting(
            defaultValue = "data",
            description =
                "Directory of the event log, a coordinator's Raft log and a worker's disk cache. One per node.")
        Path dataDirectory,
    @Setting(
            description =
                "Availability zone, shown in the status. A worker's backups prefer another zone.")
        String zone) {
  public NodeConfig {
    checkSetting(port > 0 && port <= 65_532, "node.port", port, "a port in 1..65532");
    advertisedHost = advertisedHost.isEmpty() ? listenHost : advertisedHost;
    checkHost("node.advertised-host", advertisedHost);
    clientHost = clientHost.isEmpty() ? advertisedHost : clientHost;
    checkHost("node.client-host", clientHost);
    checkSetting(
        clientPort >= 0 && clientPort <= 65_534,
        "node.client-port",
        clientPort,
        "a port in 1..65534, or 0");
    clientPort = clientPort == 0 ? port : clientPort;
    name = name.isEmpty() ? advertisedHost + ":" + port : name;
    checkSetting(
        name.matches("[A-Za-z0-9._:-]{1,300}"),
        "node.name",
        name,
        "letters, digits and the characters ._:-");
  }

  private static void checkHost(String key, String host) {
    checkSetting(
        host.matches("[A-Za-z0-9._:-]+") && !host.equals("0.0.0.0") && !host.equals("::"),
        key,
        host,
        "a host name or address that other machines can connect to");
    checkSetting(!host.matches("[^:]*:[^:]*"), key, host, "a host without a port");
  }

  public NodeAddress getAdvertisedAddress() {
    return new NodeAddress(advertisedHost, port);
  }

  /** Returns the address of the RESP and HTTP ports for clients. It has no other ports. */
  public NodeAddress getClientAddress() {
    return new NodeAddress(clientHost, clientPort);
  }

  public NodeAddress getListenAddress() {
    return new NodeAddress(listenHost, port);
  }
}
