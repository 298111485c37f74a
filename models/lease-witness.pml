/*
 * Invariant L11: a worker whose clock can stop answers no query that was sent after its successor
 * got a lease. quorum-lease.pml checks the grants themselves. Here two coordinators stand for the
 * worker's majority, and the successor's majority contains either of them.
 *
 * Messages take any time and may be lost. Each option named below with the prefix BREAK removes
 * one condition of the rule, and must cause a violation.
 */
#define LAST_TICK 4
#define DURATION(coordinator) (2 + coordinator)
#define NONE 255
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* The ticks that the witness's clock may lose, and what the worker allows for them. */
#define MAX_DRIFT 1
#ifdef BREAK_DRIFT_ALLOWANCE
#define DRIFT_ALLOWANCE 0
#else
#define DRIFT_ALLOWANCE MAX_DRIFT
#endif

byte true_time, worker_time, witness_time;

/* Per coordinator: the end of its grants in true time, and the send time of the heartbeat that is
 * in flight and of the latest granted one, by the worker's clock. */
byte grant_end[2];
byte heartbeat_time[2] = NONE;
byte granted_time[2] = NONE;

bool is_deposed, is_query_sent, is_query_stale;

/* A reading in flight. A client sends it with the query, and a node in reply to a request. */
byte reading = NONE;
bool reading_follows_query;

/* An earlier reading, and when the worker received it. */
byte base_reading = NONE;
byte base_time;

#define GRANT_DEADLINE(coordinator) (granted_time[coordinator] + DURATION(coordinator))
#define DEADLINE MIN(GRANT_DEADLINE(0), GRANT_DEADLINE(1))
#define HOLDS_LEASE (granted_time[0] != NONE && granted_time[1] != NONE && worker_time < DEADLINE)

#ifdef BREAK_EARLIEST_REQUEST
#define REQUEST_TIME (GRANT_DEADLINE(0) <= GRANT_DEADLINE(1) -> granted_time[0] : granted_time[1])
#else
#define REQUEST_TIME MIN(granted_time[0], granted_time[1])
#endif

#ifdef BREAK_BASE_BEFORE_HEARTBEAT
#define HAS_BASE (base_reading != NONE)
#else
#define HAS_BASE (base_reading != NONE && base_time < REQUEST_TIME)
#endif

#ifdef BREAK_READING_AFTER_QUERY
#define HAS_READING (reading != NONE)
#else
#define HAS_READING (reading != NONE && reading_follows_query)
#endif

byte arrival_time = NONE;

#ifdef BREAK_HEARTBEAT_AFTER_QUERY
#define HEARTBEAT_CONFIRMS (arrival_time <= REQUEST_TIME)
#else
#define HEARTBEAT_CONFIRMS (arrival_time < REQUEST_TIME)
#endif

#ifdef BREAK_LOCAL_CLOCK_ONLY
#define WITNESS_CONFIRMS true
#else
#define WITNESS_CONFIRMS \
  (HAS_BASE && HAS_READING && base_time + reading - base_reading + DRIFT_ALLOWANCE < DEADLINE)
#endif

#ifdef BREAK_OTHER_KERNEL
#define WITNESS_TICKS_IN_PAUSE 0
#else
#define WITNESS_TICKS_IN_PAUSE 1
#endif

/* A delay of the grant only makes the worker refuse for longer, so it arrives at once. */
inline grant_lease(coordinator) {
  grant_end[coordinator] = true_time + DURATION(coordinator);
  granted_time[coordinator] = heartbeat_time[coordinator];
  heartbeat_time[coordinator] = NONE
}

active proctype cluster() {
end:
  do
  :: d_step { true_time < LAST_TICK -> true_time++; worker_time++; witness_time++ }
  /* The worker's machine is paused. */
  :: d_step {
       true_time < LAST_TICK -> true_time++; witness_time = witness_time + WITNESS_TICKS_IN_PAUSE
     }
  :: d_step { true_time < LAST_TICK && true_time - witness_time < MAX_DRIFT -> true_time++ }
  :: d_step { !is_deposed -> heartbeat_time[0] = worker_time; heartbeat_time[1] = worker_time }
  :: d_step { !is_deposed && heartbeat_time[0] != NONE -> grant_lease(0) }
  :: d_step { !is_deposed && heartbeat_time[1] != NONE -> grant_lease(1) }
  :: d_step { HOLDS_LEASE && true_time >= MIN(grant_end[0], grant_end[1]) -> is_deposed = true }
  :: d_step { !is_query_sent -> is_query_sent = true; is_query_stale = is_deposed }
  :: d_step { is_query_sent && arrival_time == NONE -> arrival_time = worker_time }
  :: d_step { reading = witness_time; reading_follows_query = is_query_sent }
  :: d_step {
       reading != NONE ->
       base_reading = reading; base_time = worker_time;
       reading = NONE; reading_follows_query = false
     }
  :: d_step {
       arrival_time != NONE && HOLDS_LEASE && (HEARTBEAT_CONFIRMS || WITNESS_CONFIRMS) ->
       assert(!is_query_stale)
     }
  od
}
