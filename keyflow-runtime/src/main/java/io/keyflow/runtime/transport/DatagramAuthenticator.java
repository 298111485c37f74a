package io.keyflow.runtime.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.keyflow.protocol.control.DatagramSession;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * One end of a {@link DatagramSession}. A datagram consists of the session's ID, a message and a
 * truncated HMAC-SHA256 of both and of the sender's role. It is not encrypted, and the receiver
 * must tolerate repetitions. Confined to one thread.
 */
public final class DatagramAuthenticator {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int KEY_SIZE_BYTES = 32;
  private static final int TAG_SIZE_BYTES = 16;

  /** Part of the tag, so that a datagram that is reflected to its sender is invalid. */
  public enum Role {
    WORKER,
    COORDINATOR
  }

  private final long sessionId;
  private final byte localRoleCode;
  private final Mac mac;

  public DatagramAuthenticator(DatagramSession session, Role localRole) {
    this.sessionId = session.getId();
    this.localRoleCode = (byte) (localRole == Role.WORKER ? 0 : 1);
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(session.getKey().toByteArray(), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + ALGORITHM, e);
    }
  }

  /** {@code random} must be unpredictable. */
  public static DatagramSession createSession(RandomGenerator random) {
    byte[] key = new byte[KEY_SIZE_BYTES];
    random.nextBytes(key);
    return DatagramSession.newBuilder()
        .setId(random.nextLong())
        .setKey(ByteString.copyFrom(key))
        .build();
  }

  /** Returns the unverified session ID of {@code datagram}, or 0 if it is too short. */
  public static long readSessionId(byte[] datagram) {
    return datagram.length < Long.BYTES ? 0 : ByteBuffer.wrap(datagram).getLong();
  }

  public byte[] encodeDatagram(MessageLite message) {
    ByteBuffer datagram =
        ByteBuffer.allocate(Long.BYTES + message.getSerializedSize() + TAG_SIZE_BYTES);
    datagram.putLong(sessionId).put(message.toByteArray());
    return datagram.put(computeTag(localRoleCode, datagram.array())).array();
  }

  /** Returns empty unless the other end of this session has encoded {@code datagram}. */
  public <T> Optional<T> decodeDatagram(byte[] datagram, Parser<T> parser) {
    int tagOffset = datagram.length - TAG_SIZE_BYTES;
    if (tagOffset < Long.BYTES
        || !MessageDigest.isEqual(
            computeTag((byte) (localRoleCode ^ 1), datagram),
            Arrays.copyOfRange(datagram, tagOffset, datagram.length))) {
      return Optional.empty();
    }
    try {
      return Optional.of(parser.parseFrom(datagram, Long.BYTES, tagOffset - Long.BYTES));
    } catch (InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }

  private byte[] computeTag(byte senderRoleCode, byte[] datagram) {
    mac.update(senderRoleCode);
    mac.update(datagram, 0, datagram.length - TAG_SIZE_BYTES);
    return Arrays.copyOf(mac.doFinal(), TAG_SIZE_BYTES);
  }
}
