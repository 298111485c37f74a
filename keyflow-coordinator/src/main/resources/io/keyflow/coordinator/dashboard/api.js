// Requests to the coordinators. The token lasts until the browser tab is closed.

const TOKEN_ITEM = "keyflow-token";
const TIMEOUT_MILLIS = 3000;

/** The HTTP addresses of the coordinators that the page has learned of. */
export const coordinatorHosts = new Set([location.host]);
let leaderHost = location.host;

export class HttpError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN_ITEM) !== null;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_ITEM, token.trim());
export const removeToken = () => sessionStorage.removeItem(TOKEN_ITEM);
export const createHeaders = () => (hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_ITEM)}` } : {});

export async function fetchJson(path, { host = leaderHost, timeoutMillis = TIMEOUT_MILLIS } = {}) {
  const signal = AbortSignal.timeout(timeoutMillis);
  const response = await fetch(`//${host}${path}`, { headers: createHeaders(), redirect: "manual", signal }).catch(() => {
    throw new Error(`${host} does not answer.`);
  });
  if (response.type === "opaqueredirect") throw new HttpError(307, `${host} is not the leader.`);
  const body = await response.json();
  if (!response.ok) throw new HttpError(response.status, body.error);
  return body;
}

/** A browser would follow a follower's redirect without the token, so the follower is asked for the leader. */
async function fetchStatusThrough(host) {
  try {
    return { host, status: await fetchJson("/v1/status", { host }) };
  } catch (error) {
    if (error.status !== 307) throw error;
    const leader = await fetchJson("/v1/leader", { host });
    coordinatorHosts.add(leader.http_address);
    return { host: leader.http_address, status: await fetchJson("/v1/status", { host: leader.http_address }) };
  }
}

const getHttpAddress = (nodeAddress) => nodeAddress.replace(/\d+$/, (port) => Number(port) + 1);

/** Asks the last leader, and after a failure every coordinator. Later requests go to the leader that answers. */
export async function fetchStatus() {
  const { host, status } = await fetchStatusThrough(leaderHost)
    .catch(() => Promise.any([...coordinatorHosts].map(fetchStatusThrough)))
    .catch(({ errors }) => {
      throw errors.find((error) => error instanceof HttpError) ?? errors.at(-1);
    });
  leaderHost = host;
  status.coordinators.forEach((coordinator) => coordinatorHosts.add(getHttpAddress(coordinator.address)));
  return status;
}
