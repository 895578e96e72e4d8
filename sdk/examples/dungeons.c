/* Rovers in copies of one dungeon. Each is shown only those in its own copy, and which way they face. */
#include "rover.h"

typedef struct State {
    int32_t x;
    uint16_t heading, instance;
} State;

static void spawn(const void *world, uint64_t session, void *state) {
    (void)world;
    *(State *)state = (State){.x = (int32_t)(session % 100) * 1000, .instance = session % 2};
}

static void step(const void *world, void *state, const void *input) {
    (void)world;
    ((State *)state)->x += ((const RoverInput *)input)->throttle / 16;
    ((State *)state)->x %= 100000;
    ((State *)state)->heading = ((const RoverInput *)input)->heading;
}

static void position(const void *world, const void *state, int64_t *mm) {
    (void)world;
    mm[0] = ((const State *)state)->x;
}

static void appearance(const void *world, const void *state, uint8_t *bytes) {
    (void)world;
    bytes[0] = (uint8_t)((const State *)state)->heading;
}

static uint64_t visibility(const void *world, const void *state) {
    (void)world;
    return ((const State *)state)->instance;
}

static bool may_see(const void *world, const SurefootPresence *viewer, const SurefootPresence *other) {
    (void)world;
    return viewer->visibility == other->visibility;
}

/* Its last byte is the banner of the copy. */
static void outfit(const void *world, const void *state, uint8_t *bytes) {
    (void)world;
    bytes[SUREFOOT_OUTFIT_BYTES - 1] = (uint8_t)((const State *)state)->instance;
}

/* However crowded the dungeon, everybody keeps its first two players in view. */
static uint8_t priority(const void *world, const SurefootPresence *viewer, const SurefootPresence *other) {
    (void)world, (void)viewer;
    return other->session < 4;
}

/* A merchant stands in every copy. */
static bool may_see_figure(const void *world, const SurefootPresence *viewer, const SurefootPresence *figure) {
    return figure->visibility == UINT64_MAX || may_see(world, viewer, figure);
}

const SurefootRules *surefoot_rules(void) {
    static const SurefootRules rules = {
        .abi_version = SUREFOOT_ABI_VERSION,
        .name = "dungeons",
        .version = 1,
        .state_bytes = sizeof(State),
        .input_bytes = sizeof(RoverInput),
        .spawn = spawn,
        .step = step,
        .position = position,
        .appearance = appearance,
        .visibility = visibility,
        .may_see = may_see,
        .may_see_figure = may_see_figure,
        .outfit = outfit,
        .priority = priority,
        .view_range_mm = 50000,
    };
    return &rules;
}
