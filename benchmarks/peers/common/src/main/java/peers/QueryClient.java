package peers;

import java.util.concurrent.CompletableFuture;

/** Asynchronous point queries that return a parcel's 80-byte summary. */
public interface QueryClient {
  /** Queries parcelId with the peer's normal routing. */
  CompletableFuture<byte[]> queryParcel(String parcelId);

  /** Queries parcelId at workerIndex, as a client with an outdated cached address does. */
  CompletableFuture<byte[]> queryWorker(int workerIndex, String parcelId);
}
