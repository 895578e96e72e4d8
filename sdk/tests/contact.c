/* Runs east into a guard, leans on it for a second, and climbs on: `SUREFOOT_TOKEN=... contact ID`.
 * It plays Bumper, or Hockey with -DHOCKEY. With `guard` for an ID, it stands and carries until killed. */
#define _POSIX_C_SOURCE 200809L

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "../examples/bumper.h"

static SurefootClient *client;
static SurefootView view;
static SurefootNeighbour others[SUREFOOT_MAX_NEIGHBOURS];
static SurefootNearBody nearest;
static size_t in_view, bodies;

static void check(SurefootResult result) {
    if (result >= 0) return;
    fprintf(stderr, "error: %s\n", surefoot_result_text(result));
    exit(1);
}

static uint64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (uint64_t)time.tv_sec * 1000000000 + (uint64_t)time.tv_nsec;
}

static void frame(BumperInput input) {
    nanosleep(&(struct timespec){.tv_nsec = 4000000}, NULL);
    check(surefoot_client_receive(client, now()));
    while (surefoot_client_input_due(client, now()) == SUREFOOT_RESULT_OK)
        check(surefoot_client_push_input(client, now(), &input, sizeof input));
    check(surefoot_client_send(client, now()));
    check(surefoot_client_neighbours(client, now(), others, SUREFOOT_MAX_NEIGHBOURS, &in_view));
    check(surefoot_client_near_bodies(client, &nearest, 1, &bodies));
    check(surefoot_client_view(client, now(), &view));
}

static void hold(BumperInput input) {
    for (uint64_t until = view.predicted_tick + 100; view.confirmed_tick < until;) frame(input);
}

int main(int count, char **arguments) {
    if (count != 2) return 2;
    SurefootGame *game;
#ifdef HOCKEY
    extern SurefootGame *hockey_game(void);
    game = hockey_game();
#else
    SurefootRules unsound[] = {*surefoot_rules(), *surefoot_rules(), *surefoot_rules(), *surefoot_rules(), *surefoot_rules()};
    unsound[0].contact.touch_offset = sizeof(BumperState) - 4;
    unsound[1].contact.name_offset = sizeof(BumperInput);
    unsound[2].contact.body = NULL;
    unsound[3].has_clock = false;
    unsound[4].riding.has_heading = true, unsound[4].riding.heading_offset = 7;
    for (size_t i = 0; i < sizeof unsound / sizeof *unsound; i++)
        if (surefoot_game_new(&unsound[i], &game) != SUREFOOT_RESULT_BAD_RULES) return 3;
    check(surefoot_game_new(surefoot_rules(), &game));
#endif
    check(surefoot_client_new(game, now(), getenv("SUREFOOT_TOKEN"), &client));
    check(surefoot_client_set_view_servers(client, getenv("SUREFOOT_VIEWS")));
    while (!strcmp(arguments[1], "guard")) frame((BumperInput){.buttons = BUMPER_CARRY});

    const BumperInput east = {.throttle = 255};
    while (!bodies || !in_view) frame((BumperInput){0});
    while (!bodies || nearest.gap_mm > 0) frame(east);
    hold(east);
    printf("blocked by %" PRIu64 " at %.0f, ", nearest.saved.session, view.position_mm[0]);

    uint64_t mount = 0;
    uint32_t marks = UINT32_MAX;
    hold((BumperInput){.buttons = BUMPER_RIDE});
    check(surefoot_client_mount(client, strtoull(arguments[1], NULL, 10), &mount));
    check(surefoot_client_marks(client, &marks));
    printf("rides %" PRIu64 " at height %.0f, corrections %" PRIu64 ", marks %" PRIu32 "\n", mount,
           view.position_mm[1], view.corrections, marks);
    check(surefoot_client_leave(client));
    check(surefoot_client_send(client, now()));
}
