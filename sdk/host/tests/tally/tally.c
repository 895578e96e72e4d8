/* Tally: a player has one number, which commands move. Commands can also plant a fault in its steps.
 * Each macro gives another build. */
#include <assert.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "surefoot.h"

#ifndef VERSION
#define VERSION 1
#endif
#ifndef LEVEL /* The highest number that `validate` allows. */
#define LEVEL 1000
#endif
#ifndef FACTS
#define FACTS 0
#endif
#ifndef MIGRATES
#define MIGRATES 1
#endif
#ifndef EVENTS /* Slots. Each command emits an event. */
#define EVENTS 0
#endif
#ifndef ANNOUNCES /* With 0 the hook is never called, and with -1 there is none. */
#define ANNOUNCES 1
#endif

enum { SOUND, CRASHES_IN_A_JOB, THROWS_DICE, LOOPS_IN_A_RESCUE, CHECKS_ITS_SLOTS, LOOPS_ON_ITS_SLOTS, RESPAWNS, DIES };
typedef struct {
    int32_t x, fault, steps, padding;
    SurefootClock clock;
    SurefootFactHead head;
    uint64_t fact;
#if EVENTS
    uint64_t event_count, events[EVENTS], speeds[9];
#endif
} State;
typedef struct { int32_t dx, fault; } Command;

static void *load_world(void *context, uint64_t seed, const uint8_t *file, size_t size) {
    return "every world is alike";
}

static void spawn(const void *world, uint64_t session, void *state) {}
static void *job(void *state) { abort(); }

#if EVENTS
#if ANNOUNCES >= 0
void (*surefoot_emitting)(const uint64_t *count, const void *event, size_t size);
#endif

static void emit(State *it, uint64_t event) {
#if ANNOUNCES > 0
    if (surefoot_emitting) surefoot_emitting(&it->event_count, &event, sizeof event);
#endif
    it->events[it->event_count++ % EVENTS] = event;
}
#endif

static void step(const void *world, void *state, const void *input) {
    State *it = state;
    pthread_t thread;
    it->clock.now += FACTS;
    it->steps += it->fault == THROWS_DICE ? getpid() % 1000 : 1;
    if (it->fault == CRASHES_IN_A_JOB && !pthread_create(&thread, NULL, job, it)) pthread_join(thread, NULL);
#if EVENTS
    for (int i = 0; i < 9; i++) it->speeds[i] = it->steps % 2;
    for (volatile bool loops = it->fault == LOOPS_ON_ITS_SLOTS && it->events[EVENTS - 1]; loops;) {}
    if (it->fault == RESPAWNS || it->fault == DIES) assert(it->event_count == 1);
    if ((it->fault == RESPAWNS || it->fault == DIES) && it->steps % 10 == 1) { /* This leaves the field as it was. */
        if (it->fault == DIES) emit(it, 2);
        it->event_count = 0, memset(it->events, 0, sizeof it->events), emit(it, 1);
    }
#ifndef ALWAYS_CHECKS
    if (it->fault == CHECKS_ITS_SLOTS)
#endif
        for (uint64_t i = it->event_count; i < EVENTS; i++) assert(!it->events[i]);
#endif
}

static void command(const void *world, void *state, const void *bytes) {
    ((State *)state)->x += ((const Command *)bytes)->dx;
    ((State *)state)->fault = ((const Command *)bytes)->fault;
#if EVENTS
    emit(state, 1);
#endif
}

static void position(const void *world, const void *state, int64_t *mm) {
    for (volatile bool loops = ((const State *)state)->fault == LOOPS_IN_A_RESCUE && !access("old-0", F_OK); loops;) {}
}

static const char *migrate(const void *world, uint32_t from, uint64_t session, const void *old, void *state) {
    *(State *)state = *(const State *)old;
#ifdef MIGRATION_CRASHES
    if (((State *)state)->x) abort();
#endif
    return MIGRATES ? NULL : "it is too old";
}

#ifdef DROPS_COMMANDS
static bool migrate_command(const void *world, uint32_t from, const void *old, void *command) {
    assert(((const Command *)old)->dx != 13);
    return false;
}
#endif

static const char *validate(const void *world, const void *state) {
    return ((const State *)state)->x > LEVEL ? "it is outside the level" : NULL;
}

const SurefootRules *surefoot_rules(void) {
    static const SurefootRules rules = {
        .abi_version = SUREFOOT_ABI_VERSION, .version = VERSION, .name = "tally",
        .state_bytes = sizeof(State), .input_bytes = 2, .command_bytes = sizeof(Command),
        .load_world = load_world, .spawn = spawn, .step = step, .command = command, .position = position,
        .migrate = migrate, .validate = validate,
#ifdef DROPS_COMMANDS
        .migrate_command = migrate_command,
#endif
        .has_clock = FACTS, .clock_offset = offsetof(State, clock), .fact_slots = FACTS, .fact_bytes = 8,
#if EVENTS
        .events_offset = offsetof(State, event_count), .event_slots = EVENTS, .event_bytes = 8,
#endif
    };
#ifdef SLOW_START /* The first server to switch is the last to serve. */
    if (getenv("SUREFOOT_STAGED") && !getenv("SUREFOOT_REHEARSAL") && !symlink(".", "slow")) sleep(2);
#elif defined NEVER_STARTS
    if (getenv("SUREFOOT_STAGED") && !getenv("SUREFOOT_REHEARSAL")) sleep(60);
#elif defined FAILS_TO_START
    if (getenv("SUREFOOT_STAGED") && !getenv("SUREFOOT_REHEARSAL")) exit(1);
#elif defined WAITS_IN_REHEARSAL /* It says so with one file, and goes on once there is another. */
    if (getenv("SUREFOOT_REHEARSAL") && (!symlink(".", "rehearsing") || !access("rehearsing", F_OK)))
        while (access("go-on", F_OK)) usleep(10000);
#endif
    return &rules;
}
