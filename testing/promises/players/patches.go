package main

// Patches. The recorder undoes each state's migrations and counts them, so every other judge holds across a patch as across a restart.

import (
	"cmp"
	"encoding/base64"
	"slices"
	"sync/atomic"
)

// Release is the version of the game with which a client was started.
type Release struct {
	patches  uint64
	identity []byte
	protocol uint16
}

var latest atomic.Pointer[Release]

// notePatch gives every client that starts from now on the identity in the event's text.
func notePatch(e Event) {
	identity, err := base64.StdEncoding.DecodeString(e.Text)
	must(err)
	latest.Store(&Release{latest.Load().patches + 1, identity, protocol})
	note(e)
}

// noteUpgrade releases new clients, if the servers now speak another version of the protocol, which is the event's number.
func noteUpgrade(e Event) {
	if it := *latest.Load(); it.protocol != uint16(e.Number) {
		it.protocol = uint16(e.Number)
		latest.Store(&it)
	}
}

// isEarlier tells whether the cluster is yet to be upgraded from release 0.7. Only the check's own client can play there, with no option.
func (r *Release) isEarlier() bool { return r.protocol < protocol }

func (r *Release) expect(session uint64, s *State) {
	if s.Session-session != r.patches {
		broken("P1", "session %d: a client of version %d got a state of version %d", session, r.patches+1, s.Session-session+1)
	}
}

func (r *Release) noteRefusal(session uint64) {
	note(Event{Kind: "outdated", Session: session, Patches: r.patches})
}

func (r *Release) awaitUpdate() {
	for r == latest.Load() && !closed.Load() {
		sleep(0.05)
	}
}

// patchesAround counts the patches that were over before an answer can have been made, and those that had begun when it arrived.
func patchesAround(e *Event) (over, begun uint64) {
	for _, patch := range global["patch"] {
		if patch.At < cmp.Or(e.Began, e.At-2) {
			over++
		}
		if patch.Began < e.At {
			begun++
		}
	}
	return
}

func (s *Story) judgePatches() {
	ofEra := map[uint64]uint64{}
	for _, e := range s.of["state"] {
		over, begun := patchesAround(e)
		s.hold("P1", e.Patches <= begun, e, "it has had %d migrations in %d patches", e.Patches, begun)
		if e.Text == "row" || e.Number > 0 { // These are as they were saved.
			s.hold("P1", e.Number == 0 || e.Number == e.Patches+1, e, "it is of version %d, and is called %d", e.Patches+1, e.Number)
			continue
		}
		s.hold("P1", e.Patches >= over, e, "it has had only %d migrations in %d patches", e.Patches, over)
		if _, isKnown := ofEra[era(e.Tick)]; !isKnown {
			ofEra[era(e.Tick)] = e.Patches
		}
		s.hold("P1", e.Patches == ofEra[era(e.Tick)], e, "its version changed within an era")
	}
	for _, e := range s.of["outdated"] {
		over, _ := patchesAround(e)
		s.hold("C4", e.Patches < over || isPatching(e), e, "a client of the cluster's own version was told to update")
	}
	for _, e := range s.of["closed"] {
		s.hold("P1", isPatching(e), e, "the world is closed, and no patch is under way")
	}
}

func isPatching(e *Event) bool {
	return slices.ContainsFunc(global["era"], func(it *Event) bool { return it.Text == "patch" && it.Began < e.At && e.At < it.At+2 })
}
