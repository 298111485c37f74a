package io.keyflow.tests.operations;

import java.io.IOException;
import java.io.ObjectInputStream;
import org.apache.ratis.grpc.GrpcUtil;

/**
 * An exception that reports its deserialization. It is a top-level class because Ratis looks it up
 * by its canonical name.
 */
public final class PeerException extends IOException {
  private static final long serialVersionUID = 1;

  public PeerException(String message) {
    super(message);
  }

  /** Encodes an instance as a Raft error reply, and prints the decoded exception. */
  public static void main(String[] arguments) {
    System.out.println(
        GrpcUtil.unwrapException(GrpcUtil.wrapException(new PeerException("refused"))).toString());
  }

  private void readObject(ObjectInputStream input) {
    System.out.println("readObject was called");
  }
}
