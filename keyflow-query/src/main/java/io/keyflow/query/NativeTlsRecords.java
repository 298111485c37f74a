package io.keyflow.query;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.internal.tcnative.Buffer;
import io.netty.internal.tcnative.SSL;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import javax.net.ssl.SSLException;

/**
 * Encrypts and decrypts the records of an engine that has completed its handshake.
 *
 * <p>Thread ownership: the thread that uses and releases the engine. A released engine has no
 * native memory, so check {@link #isInputOpen} or {@link #isOutputOpen} before each call.
 */
final class NativeTlsRecords {
  /** Suffices for the header, tag and padding of a few records. A buffer grows if it must. */
  private static final int OVERHEAD_BYTES = 128;

  private static final VarHandle NETWORK_BIO = findNetworkBioField();

  private final ReferenceCountedOpenSslEngine engine;
  private final long ssl;
  private final long bio;
  private boolean hasReceivedCloseNotify;

  NativeTlsRecords(ReferenceCountedOpenSslEngine engine) {
    this.engine = engine;
    ssl = engine.sslPointer();
    bio = (long) NETWORK_BIO.get(engine);
  }

  boolean isInputOpen() {
    return !hasReceivedCloseNotify && engine.sslPointer() != 0;
  }

  boolean isOutputOpen() {
    return engine.sslPointer() != 0;
  }

  boolean hasReceivedCloseNotify() {
    return hasReceivedCloseNotify;
  }

  /** Returns the content of the records that {@code input} completes. BoringSSL keeps the rest. */
  ByteBuf decryptAndRelease(ByteBuf input, ByteBufAllocator allocator) throws SSLException {
    ByteBuf ciphertext = convertToDirect(input, allocator);
    ByteBuf plaintext = allocator.directBuffer(ciphertext.readableBytes());
    SSL.bioSetByteBuffer(
        bio, getAddress(ciphertext, ciphertext.readerIndex()), ciphertext.readableBytes(), false);
    try {
      int result;
      do {
        plaintext.ensureWritable(1);
        result =
            SSL.readFromSSL(
                ssl, getAddress(plaintext, plaintext.writerIndex()), plaintext.writableBytes());
        plaintext.writerIndex(plaintext.writerIndex() + Math.max(result, 0));
      } while (result > 0 && (!plaintext.isWritable() || SSL.bioLengthByteBuffer(bio) > 0));
      if (result <= 0) {
        int error = SSL.getError(ssl, result);
        hasReceivedCloseNotify = error == SSL.SSL_ERROR_ZERO_RETURN;
        if (!hasReceivedCloseNotify && error != SSL.SSL_ERROR_WANT_READ) {
          plaintext.release();
          throw takeError("decrypt");
        }
      }
      return plaintext;
    } finally {
      SSL.bioClearByteBuffer(bio);
      ciphertext.release();
    }
  }

  /** Returns the records that contain all of {@code input}. */
  ByteBuf encryptAndRelease(ByteBuf input, ByteBufAllocator allocator) throws SSLException {
    ByteBuf plaintext = convertToDirect(input, allocator);
    ByteBuf ciphertext = allocator.directBuffer(plaintext.readableBytes() + OVERHEAD_BYTES);
    try {
      while (plaintext.isReadable()) {
        ciphertext.ensureWritable(OVERHEAD_BYTES);
        SSL.bioSetByteBuffer(
            bio,
            getAddress(ciphertext, ciphertext.writerIndex()),
            ciphertext.writableBytes(),
            true);
        int result =
            SSL.writeToSSL(
                ssl, getAddress(plaintext, plaintext.readerIndex()), plaintext.readableBytes());
        ciphertext.writerIndex(ciphertext.capacity() - SSL.bioLengthByteBuffer(bio));
        if (result > 0) {
          plaintext.skipBytes(result);
        } else if (SSL.getError(ssl, result) != SSL.SSL_ERROR_WANT_WRITE) {
          ciphertext.release();
          throw takeError("encrypt");
        }
      }
      return ciphertext;
    } finally {
      SSL.bioClearByteBuffer(bio);
      plaintext.release();
    }
  }

  /** Empties the thread's error queue, which the loop's other connections share. */
  private static SSLException takeError(String operation) {
    String reason = SSL.getLastError();
    SSL.clearError();
    return new SSLException("Cannot %s a TLS record: %s".formatted(operation, reason));
  }

  /** Returns {@code buffer} if it is one region of native memory, and otherwise replaces it. */
  private static ByteBuf convertToDirect(ByteBuf buffer, ByteBufAllocator allocator) {
    if (buffer.isDirect() && buffer.nioBufferCount() == 1) {
      return buffer;
    }
    try {
      return allocator.directBuffer(buffer.readableBytes()).writeBytes(buffer);
    } finally {
      buffer.release();
    }
  }

  private static long getAddress(ByteBuf buffer, int index) {
    if (buffer.hasMemoryAddress()) {
      return buffer.memoryAddress() + index;
    }
    var view = buffer.internalNioBuffer(index, buffer.capacity() - index);
    return Buffer.address(view) + view.position();
  }

  /** Netty publishes an engine's {@code SSL} pointer, but not the pointer to its I/O buffer. */
  private static VarHandle findNetworkBioField() {
    Class<?> type = ReferenceCountedOpenSslEngine.class;
    try {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .findVarHandle(type, "networkBIO", long.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Expected the field networkBIO in " + type.getName(), e);
    }
  }
}
