package main

// W1. Every machine of a run has the recorder's clock, so that is the cluster's time.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// In ticks: docs/build/world.md's 220 ms of lead, and the two graces of S11.
const mostLead, usualLag, mostLag = 22, 50, 240

// Change is one try to put or delete a fact.
type Change struct {
	*Event
	over float64 // It cannot undo a change that began after this.
	due  float64 // Every step after this must know of it.
}

var (
	changes             = map[uint32][]*Change{}
	values              = map[uint64][2]uint32{} // The name and the ID that each revision has.
	calmStates, lagging int
	greatestLead        float64
	theWorld            = &Story{role: "the world"}
)

// dueAfter gives the end of the first 250 ms without any fault, or of the first 3 s within a single one.
func dueAfter(at float64) float64 {
	due := math.Inf(1)
	for ; at < due; at += 0.05 {
		if !during(at, at+0.25, "single", "beyond") && elapsed(at, at+0.25) > 0.249 {
			due = min(due, at+0.25)
		} else if !during(at, at+3, "beyond") {
			due = min(due, at+3)
		}
	}
	return due
}

// mayBeUndone tells whether a restore, or an old store that no running server could mend, came between a change and a sight.
func mayBeUndone(change *Change, at float64) bool {
	return slices.ContainsFunc(slices.Concat(global["loss"], global["facts-lost"]), func(loss *Event) bool {
		return (loss.Kind == "facts-lost" || loss.Text == "restore" && change.Client < firstStone) && loss.Began < at &&
			!slices.ContainsFunc(global["quiet"], func(it *Event) bool { return loss.Began < it.At && it.At < change.Began })
	})
}

// judgeValue holds a sight of a fact, or of its absence, against the changes that it must reflect.
func (s *Story) judgeValue(e *Event, name uint32, seen Slot, mustReflect func(*Change) bool) {
	over, isPut := 0.0, seen.ID == 0
	for _, it := range changes[name] {
		if it.ID == uint64(seen.ID) && it.Began < e.At {
			over, isPut = max(over, it.over), true
		}
	}
	s.hold("W1", isPut, e, "nobody had given fact %d the value %d", name, seen.ID)
	if value := [2]uint32{name, seen.ID}; seen.ID != 0 {
		values[seen.Revision] = cmp.Or(values[seen.Revision], value)
		s.hold("W1", values[seen.Revision] == value, e, "revision %d is of both %v and %v", seen.Revision, value, values[seen.Revision])
	}
	for _, it := range slices.Backward(changes[name]) {
		if it.Text == "confirmed" && it.Began > over && mustReflect(it) {
			s.hold("W1", mayBeUndone(it, e.At), e, "fact %d has the value %d, and %d was confirmed at %.3f s", name, seen.ID, it.ID, it.At-epoch0)
			return
		}
	}
}

func judgeFacts() {
	for _, e := range global["put"] {
		change := &Change{e, e.At, dueAfter(e.At)}
		if e.Text == "" { // A frozen server may act on it at any time.
			change.over = math.Inf(1)
		}
		changes[e.Client] = append(changes[e.Client], change)
	}
	for _, e := range global["fact"] {
		theWorld.judgeValue(e, e.Client, Slot{Revision: e.Number, Fact: Fact{ID: uint32(e.ID)}}, func(it *Change) bool { return it.At < e.Began })
	}
}

// judgeKnowledge judges what a state's last step knew.
func (s *Story) judgeKnowledge(e *Event) {
	w := e.World
	isUntold := isUntold(e)
	for name := range firstStone {
		if seen := w.known(name); name != strip || w.X < stripWidth || seen.ID != 0 {
			s.judgeValue(e, name, seen, func(it *Change) bool { return !isUntold && it.due*100 < float64(w.Now)-mostLead })
		}
	}
	for _, it := range w.Slots {
		if it.isKnown() {
			s.hold("W1", it == w.known(it.Name), e, "it knows two values of fact %d", it.Name)
			s.hold("W1", it.Name < strip || it.Name == strip && (isUntold || w.X <= stripWidth+2000), e, "it knows fact %d, from %d mm", it.Name, w.X)
			s.hold("P1", uint64(it.Patches) == e.Patches, e, "fact %d is of version %d", it.Name, it.Patches+1)
		}
	}
	blowing := w.known(wind)
	s.hold("W1", blowing.ID == w.known(tide).ID, e, "it knows half of a change: %d and %d", blowing.ID, w.known(tide).ID)
	if blowing.From > w.Now {
		blowing.ID = blowing.Before
	}
	s.hold("S5", w.Wind == uint64(blowing.ID), e, "its step felt wind %d, and its surroundings say %d", w.Wind, blowing.ID)
}

// FactSight is the last state of a player that knew some fact, and whether a later one has lacked it within its region.
type FactSight struct {
	*Event
	hasEnded bool
}

// isUntold: while no server has the facts, a player keeps those that it knows, and learns none.
func isUntold(e *Event) bool {
	return during((float64(e.World.Now)-mostLead)/100, min(e.At, (float64(e.World.Now)+mostLag)/100), "factless")
}

// isUnlearnable tells whether a player in the strip lacks a value only because no server has it: nobody had begun to change it by then.
func isUnlearnable(e *Event, was Slot) bool {
	i := slices.IndexFunc(changes[strip], func(it *Change) bool { return it.ID == uint64(was.ID) })
	return isUntold(e) && i >= 0 && !slices.ContainsFunc(changes[strip][i+1:], func(it *Change) bool { return it.Began*100 < float64(e.World.Now) })
}

// judgeFactOrder: a player never goes back to an earlier value of a fact, or to one that it has seen end.
func (s *Story) judgeFactOrder(sights map[uint32]FactSight, e *Event) {
	for name := range firstStone {
		seen := e.World.known(name)
		last, isKnown := sights[name]
		if seen.ID != 0 {
			sights[name] = FactSight{e, false}
		}
		if !isKnown || s.stretchOf(last.Event).life != s.stretchOf(e).life {
			continue
		}
		if was := last.World.known(name); seen.ID != 0 {
			isLater := seen.Revision > was.Revision || seen.Revision == was.Revision && !last.hasEnded
			isUndone := func() bool { return mayBeUndone(&Change{Event: &Event{Client: name, Began: last.At}}, e.At) }
			s.hold("W1", isLater || isUndone(), e, "fact %d went back to the value %d, after tick %d knew %d", name, seen.ID, last.Tick, was.ID)
		} else if last.Patches == e.Patches && (name != strip || e.World.X < stripWidth && !isUnlearnable(e, was)) { // A migration may empty the slots.
			sights[name] = FactSight{last.Event, true}
		}
	}
}

// judgeUpdates: between two states of a stretch, only the step and stamped updates change the surroundings.
func (s *Story) judgeUpdates(before, e *Event) {
	was, w, stamps := before.World, e.World, uint32(0)
	isNew := func(stamp, old uint32) bool {
		isBetween := stamp != old && stamp>>31 == 1 && uint64((uint32(e.Tick)-stamp)&(1<<31-1)) < e.Tick-before.Tick
		if isBetween {
			stamps++
		}
		// A stamp of an earlier era may have the same bits.
		return isBetween || stamp == old && era(e.Tick) > 0 && w.Updates != was.Updates
	}
	stepped := was.Now + e.Tick - before.Tick
	s.hold("W1", w.Now >= stepped, e, "its time has fallen by %d ticks", stepped-w.Now)
	s.hold("S5", isNew(w.SetAt, was.SetAt) || w.Now == stepped, e, "its time has jumped, with no stamp")
	for i, it := range w.Slots {
		old := was.Slots[i]
		if isNew(it.ForgottenAt, old.ForgottenAt) {
			old.ForgottenAt = it.ForgottenAt
		}
		s.hold("S5", isNew(it.LearnedAt, old.LearnedAt) || it == old, e, "slot %d has changed from %v to %v, with no stamp", i, was.Slots[i], it)
	}
	s.hold("S5", stamps <= w.Updates-was.Updates, e, "it has %d new stamps, and counts %d updates", stamps, w.Updates-was.Updates)
}

func (s *Story) judgeClock(e *Event) {
	time := float64(e.World.Now)
	greatestLead = max(greatestLead, time-e.At*100)
	s.hold("W1", time <= e.At*100+mostLead, e, "its time leads by %.0f ticks", time-e.At*100)
	if client, tick := newestInput(e); tick == e.Tick && e.World.Version != 0 { // No outage excuses this.
		sent := s.sentAt(client, tick) * 100
		s.hold("W1", time >= sent-mostLag, e, "its time is %.0f ticks before its input was sent", sent-time)
	}
	if e.Client != 0 && !during(e.At, e.At, "single", "beyond") {
		lag := elapsed(time/100, e.At) * 100
		s.hold("W1", lag <= mostLag, e, "its time trails by %.0f ticks", lag)
		if calmStates++; lag > usualLag {
			lagging++
		}
	}
}

func (s *Story) judgeSurroundings() {
	states := slices.Clone(s.of["state"])
	slices.SortStableFunc(states, func(a, b *Event) int { return cmp.Compare(a.Tick, b.Tick) })
	sights := map[uint32]FactSight{}
	for i, e := range states {
		s.judgeClock(e)
		if before := states[max(i-1, 0)]; i > 0 && before.Tick == e.Tick {
			// The recorder cannot undo a migration that left the surroundings zero.
			s.hold("S4", *before.World == *e.World || before.Patches != e.Patches, e, "%s had other surroundings or events: %v and %v", before.Text, before.World, e.World)
			continue
		} else if s.stretchOf(before) == s.stretchOf(e) && before.Patches == e.Patches {
			s.judgeUpdates(before, e)
		} else if s.stretchOf(before).life == s.stretchOf(e).life && (e.World.Version != 0 || before.Patches == e.Patches) {
			s.hold("W1", e.World.Now >= before.World.Now, e, "its time has fallen, in an era that is no loss")
		}
		if e.World.Version != 0 {
			s.judgeKnowledge(e)
			s.judgeFactOrder(sights, e)
		}
	}
	for _, e := range s.of["corrected"] {
		// The wind is dated from when it was sent, so a slow answer leaves less than the notice that W1 asks for.
		isPrompt := slices.ContainsFunc(changes[wind], func(it *Change) bool { return it.ID == e.ID && it.Text == "confirmed" && it.At-it.Began < 0.1 })
		isExcused := during(e.At-1, e.At, "single", "beyond") && !during(e.At-1, e.At, "crash")
		if isPrompt && e.Number == 0 && !isExcused && elapsed(e.At-1, e.At) > 0.999 {
			s.hold("W1", false, e, "wind %d was dated 500 ms ahead, and moved its prediction", e.ID)
		}
	}
}

// judgeLags: the longer grace is for an owner in trouble, which on busy cores can be so unasked.
func judgeLags() {
	if calmStates > 0 {
		fmt.Printf("world time led by up to %.0f ticks, and trailed by over the grace in %d of %d states\n", greatestLead, lagging, calmStates)
		theWorld.hold("W1", lagging*100 <= calmStates, &Event{At: epoch0}, "over 1%% of states trail by more than the grace")
	}
}
