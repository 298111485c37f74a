// Follows one key across moves and recoveries. It has no dependency, so an application can copy it.
// It uses fetch, because EventSource can neither send a token nor notice a silent worker.

const RETRY_DELAY_MILLIS = 250;
const LOOKUP_TIMEOUT_MILLIS = 1000;
/** A worker sends a comment each second. */
const SILENCE_TIMEOUT_MILLIS = 3000;

class RefusalError extends Error {}

async function checkResponse(response) {
  if (response.ok) return response;
  if (response.type === "opaqueredirect") throw new Error("The key has just moved.");
  const message = (await response.json()).error;
  throw response.status < 500 ? new RefusalError(message) : new Error(message);
}

/** Asks all seeds at once, so that a dead one causes neither a delay nor an error. */
async function findOwner(seedUrls, { key, headers }) {
  const signal = AbortSignal.timeout(LOOKUP_TIMEOUT_MILLIS);
  async function fetchOwner(seedUrl) {
    const response = await fetch(`${seedUrl}/v1/locations?${new URLSearchParams({ key })}`, { headers, signal }).catch(() => {
      throw new TypeError(`None of ${seedUrls.join(", ")} answers.`);
    });
    return (await checkResponse(response)).json();
  }
  return Promise.any(seedUrls.map(fetchOwner)).catch(({ errors }) => {
    throw errors.find((error) => !(error instanceof TypeError)) ?? errors[0];
  });
}

/** Passes the type and the data of each server-sent event to `onEvent`, until the stream ends or is silent. */
async function readEvents(url, { headers, signal }, onEvent) {
  const silence = new AbortController();
  const startTimer = () => setTimeout(() => silence.abort(new TypeError("The worker is silent.")), SILENCE_TIMEOUT_MILLIS);
  let timer = startTimer();
  const response = await fetch(url, {
    headers: { ...headers, Accept: "text/event-stream" },
    redirect: "manual",
    signal: AbortSignal.any([signal, silence.signal]),
  });
  const reader = (await checkResponse(response)).body.pipeThrough(new TextDecoderStream()).getReader();
  let incompleteEvent = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    clearTimeout(timer);
    timer = startTimer();
    incompleteEvent += chunk.value;
    if (!chunk.value.includes("\n")) continue;
    const events = incompleteEvent.split("\n\n");
    incompleteEvent = events.pop();
    for (const event of events) {
      const fields = /^(?:event: (\w+)\n)?data: (.*)$/s.exec(event);
      if (fields) onEvent(fields[1] ?? "message", fields[2]);
    }
  }
}

/**
 * Calls `onAnswer(envelopeText, owner)` with the key's envelope now and after each change, until `signal` aborts.
 * Calls `onProblem(error, owner)` whenever the last answer may no longer be current; a TypeError is a failed connection.
 * Rejects if a retry cannot help, as with a wrong token or an unknown view. `seedUrls` are the origins of any nodes.
 */
export async function subscribeToKey({ seedUrls, view, key, headers = {}, signal, onAnswer, onProblem }) {
  while (!signal.aborted) {
    let owner;
    try {
      owner = await findOwner(seedUrls, { key, headers });
      const url = new URL(`//${owner.http_address}/v1/state/${encodeURIComponent(view)}?${new URLSearchParams({ key })}`, seedUrls[0]);
      await readEvents(url, { headers, signal }, (type, data) =>
        type === "message" ? onAnswer(data, owner) : onProblem(new Error(JSON.parse(data).error), owner),
      );
    } catch (error) {
      if (signal.aborted) return;
      if (error instanceof RefusalError) throw error;
      onProblem(error, owner);
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MILLIS));
  }
}
