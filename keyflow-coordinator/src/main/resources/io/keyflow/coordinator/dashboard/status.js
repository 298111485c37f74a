// Queries on the leader's status that several panels share.

export const MAX_HEALTHY_LAG_MILLIS = 5000;

export const findUnsampledOwner = (workers) => workers.find((worker) => worker.key_group_count > 0 && !worker.statistics_current);

/** The status sums the samples of the workers, so its totals are too low unless every owner has a current one. */
export const hasTotals = (status) => status.state === "RUNNING" && !findUnsampledOwner(status.workers);

/** Returns the workers that the status has only as the subject of an open incident. */
export function listLostWorkerNames({ incidents, workers }) {
  const names = new Set(incidents.filter((incident) => incident.kind === "WORKER_LOST").map((incident) => incident.subject));
  workers.forEach((worker) => names.delete(worker.name));
  return [...names];
}
