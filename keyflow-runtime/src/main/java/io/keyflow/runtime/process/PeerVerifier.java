package io.keyflow.runtime.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.keyflow.runtime.security.CertificateRoles;
import io.keyflow.runtime.transport.ForeignPeerException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Binds a connection to one cluster. Each side's first frame is a preface with its cluster ID, and
 * neither waits for the other's. The ID is empty while a node has not learned its cluster; it then
 * compares the peer's ID as soon as it has one.
 *
 * <p>Thread ownership: the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class PeerVerifier extends SimpleChannelInboundHandler<ByteBuf> {
  private static final String PREFIX = "keyflow/1 ";
  private static final Pattern PREFACE = Pattern.compile(PREFIX + "[\\w-]*");
  private static final int MAX_PREFACE_BYTES = 128;

  private final Supplier<String> localClusterId;
  private final boolean requiresCoordinator;
  private final Runnable prefaceListener;
  private @Nullable String peerClusterId;

  PeerVerifier(
      Supplier<String> localClusterId, boolean requiresCoordinator, Runnable prefaceListener) {
    this.localClusterId = localClusterId;
    this.requiresCoordinator = requiresCoordinator;
    this.prefaceListener = prefaceListener;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(Unpooled.copiedBuffer(PREFIX + localClusterId.get(), US_ASCII));
    context.fireChannelActive();
  }

  /** After an exception, {@link NettyConnection} discards all further frames. */
  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    boolean isPreface = peerClusterId == null;
    if (peerClusterId == null) {
      checkRole(context.pipeline().get(SslHandler.class));
      peerClusterId = parsePreface(frame);
      prefaceListener.run();
    }
    String localId = localClusterId.get();
    if (!localId.isEmpty() && !peerClusterId.isEmpty() && !localId.equals(peerClusterId)) {
      throw new ForeignPeerException(peerClusterId, localId);
    }
    if (!isPreface) {
      context.fireChannelRead(frame.retain());
    }
  }

  private void checkRole(@Nullable SslHandler tls) throws IOException {
    if (requiresCoordinator
        && tls != null
        && !CertificateRoles.isCoordinator(tls.engine().getSession())) {
      throw new IOException("The peer has a worker's certificate, expected a coordinator's");
    }
  }

  private static String parsePreface(ByteBuf frame) throws IOException {
    String preface = frame.readableBytes() > MAX_PREFACE_BYTES ? "" : frame.toString(US_ASCII);
    if (!PREFACE.matcher(preface).matches()) {
      throw new IOException(
          "The peer sent no preface. Run the same Keyflow version on every node.");
    }
    return preface.substring(PREFIX.length());
  }
}
