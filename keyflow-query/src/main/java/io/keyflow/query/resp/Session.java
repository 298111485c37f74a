package io.keyflow.query.resp;

import io.keyflow.runtime.security.Permission;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One connection's authentication state, and the commands that clients send when they connect.
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
final class Session {
  /** Clients select features by this version. 7.0 is the first with {@code CLUSTER SHARDS}. */
  private static final String REDIS_VERSION = "7.0.0";

  private static final String INFO =
      String.join(
          "\r\n",
          "# Server",
          "server_name:keyflow",
          "redis_version:" + REDIS_VERSION,
          "redis_mode:cluster",
          "# Persistence",
          "loading:0",
          "# Replication",
          "role:master",
          "# Cluster",
          "cluster_enabled:1",
          "");
  private static final AtomicLong LAST_ID = new AtomicLong();

  private final long id = LAST_ID.incrementAndGet();
  private final Function<String, Permission> authenticator;
  private final RespWriter writer;
  private final Consumer<String> authenticationListener;
  private boolean authenticated;

  Session(
      Function<String, Permission> authenticator,
      RespWriter writer,
      Consumer<String> authenticationListener) {
    this.authenticationListener = authenticationListener;
    this.authenticator = authenticator;
    this.writer = writer;
    this.authenticated = authenticator.apply("").includes(Permission.READ);
  }

  boolean isAuthenticated() {
    return authenticated;
  }

  void writeAuthenticationRequired() {
    writer.writeError("NOAUTH", "Authentication required. Send a read token as the password.");
  }

  /** {@code AUTH [username] token}. The user name is ignored. */
  void executeAuth(RespRequest request) {
    if (authenticate(request.getText(request.getArgumentCount() - 1))) {
      writer.writeSimpleString("OK");
    }
  }

  /** {@code HELLO [version [AUTH username token] [SETNAME name]]}. */
  void executeHello(RespRequest request) {
    String currentVersion = writer.isResp3() ? "3" : "2";
    String version = request.getArgumentCount() > 1 ? request.getText(1) : currentVersion;
    if (!version.equals("2") && !version.equals("3")) {
      writer.writeError("NOPROTO", "unsupported protocol version; expected 2 or 3");
      return;
    }
    if (!applyHelloOptions(request)) {
      return;
    }
    if (!authenticated) {
      writeAuthenticationRequired();
      return;
    }
    writer.setResp3(version.equals("3"));
    writer.startMap(7);
    writer.writeBulkString("server").writeBulkString("keyflow");
    writer.writeBulkString("version").writeBulkString(REDIS_VERSION);
    writer.writeBulkString("proto").writeInteger(Integer.parseInt(version));
    writer.writeBulkString("id").writeInteger(id);
    writer.writeBulkString("mode").writeBulkString("cluster");
    writer.writeBulkString("role").writeBulkString("master");
    writer.writeBulkString("modules").startArray(0);
  }

  void executeClient(RespRequest request) {
    switch (request.getKeyword(1)) {
      case "SETNAME", "SETINFO", "NO-TOUCH" -> writer.writeSimpleString("OK");
      case "TRACKING" -> executeTracking(request);
      case "CACHING" -> refuseCaching();
      case "ID" -> writer.writeInteger(id);
      default ->
          writer.writeError(
              "ERR",
              "unknown subcommand. CLIENT supports SETNAME, SETINFO, NO-TOUCH, TRACKING, MAINT_NOTIFICATIONS and ID.");
    }
  }

  void executeCommand(RespRequest request) {
    switch (request.getArgumentCount() == 1 ? "" : request.getKeyword(1)) {
      case "" -> Command.writeDescriptions(writer);
      case "COUNT" -> writer.writeInteger(Command.values().length);
      default -> writer.writeError("ERR", "unknown subcommand. COMMAND supports only COUNT.");
    }
  }

  /** {@code PING [message]}. */
  void executePing(RespRequest request, boolean expectsPush) {
    if (expectsPush) {
      writer
          .startPush(2)
          .writeBulkString("pong")
          .writeBulkString(request.getArgumentCount() == 1 ? "" : request.getText(1));
    } else if (request.getArgumentCount() == 1) {
      writer.writeSimpleString("PONG");
    } else {
      writer.writeArgument(request, 1);
    }
  }

  void executeSelect(RespRequest request) {
    if (request.getText(1).equals("0")) {
      writer.writeSimpleString("OK");
    } else {
      writer.writeError("ERR", "SELECT is not allowed in cluster mode");
    }
  }

  void executeInfo() {
    writer.writeBulkString(INFO);
  }

  /**
   * Some clients enable tracking whenever they connect. With {@code OPTIN}, they cache nothing
   * until {@code CLIENT CACHING} succeeds, so no invalidation is owed.
   */
  private void executeTracking(RespRequest request) {
    if (IntStream.range(2, request.getArgumentCount())
        .mapToObj(request::getKeyword)
        .anyMatch(Set.of("OFF", "OPTIN")::contains)) {
      writer.writeSimpleString("OK");
    } else {
      refuseCaching();
    }
  }

  private void refuseCaching() {
    writer.writeError("ERR", "Keyflow does not invalidate client-side caches. Use SSUBSCRIBE key.");
  }

  /** Returns false after writing an error. */
  private boolean applyHelloOptions(RespRequest request) {
    int index = 2;
    while (index < request.getArgumentCount()) {
      String option = request.getKeyword(index);
      if (option.equals("AUTH") && index + 2 < request.getArgumentCount()) {
        if (!authenticate(request.getText(index + 2))) {
          return false;
        }
        index += 3;
      } else if (option.equals("SETNAME") && index + 1 < request.getArgumentCount()) {
        index += 2;
      } else {
        writer.writeError(
            "ERR", "syntax error; expected HELLO version [AUTH username token] [SETNAME name]");
        return false;
      }
    }
    return true;
  }

  /** Returns false after writing an error. */
  private boolean authenticate(String token) {
    boolean valid = authenticator.apply(token).includes(Permission.READ);
    if (valid) {
      authenticated = true;
      authenticationListener.accept(token);
    } else {
      writer.writeError("WRONGPASS", "The password is not a read or admin token of this cluster.");
    }
    return valid;
  }
}
