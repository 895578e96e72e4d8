/* Rules in C with a living world: the backend's winds blow a rover along, and it reports each
 * second of the world's time. It takes Rover's inputs, so `play.c` plays it too. */
#include "rover.h"

enum { WIND_SLOTS = 2, REPORT_SLOTS = 1 };

/* A fact. */
typedef struct Wind {
    uint64_t from; /* in world time */
    int32_t east, north;
} Wind;

/* An event. */
typedef struct Report {
    uint32_t x, z;
} Report;

typedef struct State {
    Report at;
    SurefootClock clock;
    struct {
        SurefootFactHead head;
        Wind wind;
    } winds[WIND_SLOTS];
    uint64_t report_count;
    Report reports[REPORT_SLOTS];
} State;

/* Servers set this. In a client it stays null. */
void (*surefoot_emitting)(const uint64_t *count, const void *event, size_t size);

static void emit(State *state, Report report) {
    if (surefoot_emitting) surefoot_emitting(&state->report_count, &report, sizeof report);
    state->reports[state->report_count++ % REPORT_SLOTS] = report;
}

static void spawn(const void *world, uint64_t session, void *state) {
    (void)world, (void)session, (void)state;
}

static void step(const void *world, void *bytes, const void *input) {
    (void)world;
    State *state = bytes;
    uint64_t now = ++state->clock.now;
    state->at.x += ((const RoverInput *)input)->throttle / 16u;
    for (int slot = 0; slot < WIND_SLOTS; slot++) {
        SurefootFactHead head = state->winds[slot].head;
        Wind wind = state->winds[slot].wind;
        if (head.learned_at && !head.forgotten_at && wind.from <= now) {
            state->at.x += (uint32_t)wind.east;
            state->at.z += (uint32_t)wind.north;
        }
    }
    if (now % 100 == 0) emit(state, state->at);
}

static void position(const void *world, const void *state, int64_t *mm) {
    (void)world;
    mm[0] = (int32_t)((const State *)state)->at.x;
    mm[2] = (int32_t)((const State *)state)->at.z;
}

/* The tests also build it as a second version, in which every wind blows twice as hard. */
#ifndef VERSION
#define VERSION 1
#endif

static const char *migrate_fact(const void *world, uint32_t from, const void *old, void *fact) {
    (void)world, (void)from;
    Wind wind = *(const Wind *)old;
    if (wind.east != (int16_t)wind.east || wind.north != (int16_t)wind.north) return "too strong";
    *(Wind *)fact = (Wind){wind.from, 2 * wind.east, 2 * wind.north};
    return NULL;
}

const SurefootRules *surefoot_rules(void) {
    static const SurefootRules rules = {
        .abi_version = SUREFOOT_ABI_VERSION,
        .name = "windy",
        .version = VERSION,
        .state_bytes = sizeof(State),
        .input_bytes = sizeof(RoverInput),
        .spawn = spawn,
        .step = step,
        .position = position,
        .has_clock = true,
        .clock_offset = offsetof(State, clock),
        .fact_slots = WIND_SLOTS,
        .fact_bytes = sizeof(Wind),
        .events_offset = offsetof(State, report_count),
        .event_slots = REPORT_SLOTS,
        .event_bytes = sizeof(Report),
        .migrate_fact = migrate_fact,
    };
    return &rules;
}
