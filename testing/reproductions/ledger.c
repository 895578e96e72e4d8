/* Ledger: a small game with small facts, whose migrations can be made to crash or to be slow.
 * Version 1 counts `x` in metres. Version 2 counts it in millimetres. */
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include "surefoot.h"

#ifndef VERSION
#define VERSION 1
#endif
#ifndef FACT_SLOTS
#define FACT_SLOTS 0
#endif

typedef struct { uint64_t id; int64_t dx; } Command;
typedef struct {
    int64_t session, steps, x;
    SurefootClock clock;
    struct { SurefootFactHead head; uint64_t value; } facts[2];
} State;

static void spawn(const void *world, uint64_t session, void *state) { ((State *)state)->session = session; }

static void step(const void *world, void *state, const void *input) {
    State *s = state;
    s->steps++, s->clock.now += FACT_SLOTS > 0;
}

static void command(const void *world, void *state, const void *bytes) { ((State *)state)->x += ((const Command *)bytes)->dx; }

static void position(const void *world, const void *state, int64_t *mm) {}

static const char *migrate(const void *world, uint32_t from, uint64_t session, const void *old, void *state) {
    State *s = memcpy(state, old, sizeof(State));
#ifdef CRASH_AT
    if (s->x == CRASH_AT) abort();
#endif
    s->x *= 1000;
    return NULL;
}

static bool migrate_command(const void *world, uint32_t from, const void *old, void *bytes) {
    Command *it = memcpy(bytes, old, sizeof(Command));
    it->dx *= 1000;
#ifdef MIGRATE_COMMAND_US
    struct timespec a, b;
    clock_gettime(CLOCK_MONOTONIC, &a);
    do clock_gettime(CLOCK_MONOTONIC, &b);
    while ((b.tv_sec - a.tv_sec) * 1000000000 + b.tv_nsec - a.tv_nsec < MIGRATE_COMMAND_US * 1000);
#endif
    return true;
}

const SurefootRules *surefoot_rules(void) {
    static const SurefootRules rules = {
        .abi_version = SUREFOOT_ABI_VERSION, .version = VERSION, .name = "ledger",
        .state_bytes = sizeof(State), .input_bytes = 16, .command_bytes = sizeof(Command),
        .spawn = spawn, .step = step, .position = position, .command = command,
        .migrate = migrate, .migrate_command = migrate_command,
        .has_clock = FACT_SLOTS > 0, .clock_offset = offsetof(State, clock), .fact_slots = FACT_SLOTS, .fact_bytes = 8,
    };
    return &rules;
}
