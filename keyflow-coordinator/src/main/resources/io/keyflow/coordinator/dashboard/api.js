// Requests to the cluster. The token lasts until the browser tab is closed.

const TOKEN_ITEM = "keyflow-token";
const TIMEOUT_MILLIS = 5000;

export const storeToken = (token) => sessionStorage.setItem(TOKEN_ITEM, token.trim());

export function sendRequest(url) {
  const token = sessionStorage.getItem(TOKEN_ITEM);
  return fetch(url, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    redirect: "manual",
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
}

export async function fetchJson(url) {
  const response = await sendRequest(url);
  document.getElementById("sign-in").hidden = response.status !== 401;
  if (response.status === 401) {
    throw new Error(sessionStorage.getItem(TOKEN_ITEM) ? "The cluster refused the token." : "Enter a read or admin token.");
  }
  if (response.type === "opaqueredirect") {
    // The admin API refuses other origins, so the page itself moves to the leader.
    const leader = await fetchJson("/v1/leader");
    location.replace(`${location.protocol}//${leader.http_address}/${location.hash}`);
    throw new Error("This coordinator is a follower. Opening the leader's dashboard.");
  }
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}
