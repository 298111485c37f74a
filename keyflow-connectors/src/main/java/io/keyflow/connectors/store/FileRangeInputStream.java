package io.keyflow.connectors.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads a byte range of a file, and closes the file with the stream. */
final class FileRangeInputStream extends InputStream {
  private final FileChannel channel;
  private long position;
  private long remainingBytes;

  FileRangeInputStream(FileChannel channel, long offset, long length) {
    this.channel = channel;
    this.position = offset;
    this.remainingBytes = length;
  }

  @Override
  public int read() throws IOException {
    byte[] singleByte = new byte[1];
    return read(singleByte, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(singleByte[0]);
  }

  @Override
  public int read(byte[] array, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (remainingBytes == 0) {
      return -1;
    }
    int maxBytes = Math.clamp(remainingBytes, 1, Math.min(length, FileUpload.MAX_TRANSFER_BYTES));
    int readBytes = channel.read(ByteBuffer.wrap(array, offset, maxBytes), position);
    if (readBytes > 0) {
      position += readBytes;
      remainingBytes -= readBytes;
    }
    return readBytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
