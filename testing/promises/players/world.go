package main

// The backend of a living game, written from docs/build/world.md. It adds these kinds to the record:
//
//	put        fact Client was given the value ID, or deleted if that is 0. Text is `confirmed`, or else `guarded` if it had `if_revision`
//	fact       the API gave fact Client with the value ID and the revision Number, or lacked it if those are 0
//	report     the game's event with index Number and world time ID, in answer Epoch. Text is `taken` if that was to be acknowledged
//	gap        Shard has dropped Number events. Text is `loss` if it follows one
//	corrected  the project's client was corrected by an update alone. It knew the wind ID. Number is 0 unless its time was set
//	facts-lost an operator gave facts up, or the store and every server's disk went back

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The wind and the tide are everywhere, and change together. The door is everywhere, and comes and goes.
// Players enter the strip at one step in 32. Every later name is a stone, which is put once, where nobody goes.
const (
	wind uint32 = iota
	tide
	door
	strip
	firstStone
)

const stripWidth, reportSlots = 2048, 3

type Fact struct {
	From                      uint64
	ID, Before, Name, Patches uint32
}

type Slot struct {
	Revision               uint64
	LearnedAt, ForgottenAt uint32
	Fact
}

type Report struct {
	Chain         uint64
	Step, Patches uint32
}

type World struct {
	Now              uint64
	SetAt, Updates   uint32
	Slots            [4]Slot
	Version, X, Wind uint64
	Contact          [contacts]Contact
	ReportCount      uint64
	Reports          [reportSlots]Report
}

func (s Slot) isKnown() bool { return s.LearnedAt != 0 && s.ForgottenAt == 0 }

func (w *World) known(name uint32) Slot {
	for _, it := range w.Slots {
		if it.isKnown() && it.Name == name {
			return it
		}
	}
	return Slot{}
}

type SavedFact struct {
	Name, Hex string
	Revision  uint64
	Version   uint32 `json:"game_version"`
}

var (
	stones, answers           atomic.Uint32
	notReading, isLastReading atomic.Bool
	readers                   sync.WaitGroup
	windChanged               = make(chan bool)
)

func factName(name uint32) string { return fmt.Sprint("fact-", name) }

func unhex[T any](text string) (value T) {
	bytes, err := hex.DecodeString(text)
	must(err)
	_, err = binary.Decode(bytes, le, &value)
	must(err)
	return
}

// noteFacts records what an answer says of those names.
func noteFacts(e Event, saved []SavedFact, names ...uint32) map[uint32]Slot {
	found := map[uint32]Slot{}
	for _, it := range saved {
		fact := unhex[Fact](it.Hex)
		if found[fact.Name] = (Slot{Revision: it.Revision, Fact: fact}); it.Name != factName(fact.Name) || it.Version != fact.Patches+1 {
			broken("W1", "nobody put %v", it)
		}
	}
	for _, name := range names {
		note(Event{Kind: "fact", Began: e.Began, Host: e.Host, Client: name, ID: uint64(found[name].ID), Number: found[name].Revision})
	}
	return found
}

// listFacts gives nil if it fails.
func listFacts(names ...uint32) map[uint32]Slot {
	e, status, saved := Event{Began: now()}, 0, []SavedFact{}
	if status, e.Host = call("GET", "/v1/facts", nil, &saved); status != 200 {
		return nil
	}
	return noteFacts(e, saved, names...)
}

// put tries once to give facts a value that no other try has. It names their revisions, if `old` has been read.
func put(old map[uint32]Slot, names ...uint32) {
	e, status := Event{Kind: "put", Began: now(), ID: ids.Add(1)}, 0
	changes, saved := map[string]any{}, make([]SavedFact, 1)
	for _, name := range names {
		fact := Fact{uint64(e.Began*100) + 50, uint32(e.ID), old[name].ID, name, uint32(latest.Load().patches)}
		low, high := [3]int{-10, -10, -10}, [3]int{70_000, 10, 70_000}
		if name == strip {
			high[0] = stripWidth
		} else if name >= firstStone {
			low[0], high[0] = int(name)*100_000, int(name)*100_000+70_000
		}
		change := map[string]any{"min_mm": low, "max_mm": high, "hex": hex.EncodeToString(pack(fact)), "game_version": fact.Patches + 1}
		if changes[factName(name)] = change; old != nil {
			change["if_revision"], e.Text = old[name].Revision, "guarded"
		}
	}
	if first := factName(names[0]); len(names) == 1 {
		status, e.Host = call("PUT", "/v1/facts/"+first, changes[first], &saved[0])
	} else {
		status, e.Host = call("POST", "/v1/facts", map[string]any{"put": changes}, &saved)
	}
	if status == 200 {
		e.Text = "confirmed"
		noteFacts(e, saved, names...)
	}
	for _, e.Client = range names {
		note(e)
	}
	if status == 200 && names[0] == wind {
		select {
		case windChanged <- true:
		default:
		}
	}
}

// awaitWind lets a schedule strike just after a change is confirmed, before most servers can have asked for it.
func awaitWind() {
	select {
	case <-windChanged:
	case <-time.After(20 * time.Second):
		broken("W1", "no change of the wind was confirmed for 20 s, when all was well")
	}
}

func shutDoor() {
	e, status := Event{Kind: "put", Began: now(), Client: door}, 0
	if status, e.Host = call("DELETE", "/v1/facts/"+factName(door), nil, nil); status == 204 {
		e.Text = "confirmed"
	}
	if status != notSent {
		note(e)
	}
}

func askTime() {
	var answer struct {
		Time float64 `json:"world_time"`
	}
	began := now()
	if status, host := call("GET", "/v1/time", nil, &answer); status == 200 && (answer.Time < began*100-6 || answer.Time > now()*100+5) {
		broken("W1", "the time of server %d is %.0f ticks from when it was asked, %.3f s ago, and all clocks are right", host>>16, answer.Time-began*100, now()-began)
	}
	sleep(0.05)
}

func changeWorld() {
	change := func(pause float64, names ...uint32) {
		if old := listFacts(names...); old != nil {
			put(old, names...)
			sleep(pause)
		}
		sleep(0.02)
	}
	untilClosed(func() { change(between(1, 1.3), wind, tide) })
	untilClosed(func() { change(pick([]float64{0, 0, 2, 12}), strip) })
	untilClosed(func() { put(nil, door); sleep(between(0, 1.5)); shutDoor(); sleep(between(0, 1.5)) })
	untilClosed(func() { put(nil, firstStone+stones.Add(1)-1); sleep(0.15) })
	untilClosed(func() {
		var names []uint32
		for name := range firstStone + stones.Load() {
			names = append(names, name)
		}
		listFacts(names...)
		sleep(0.3)
	})
	untilClosed(askTime)
}

type Reports struct {
	Events []struct {
		Session, Tick uint64 `json:",string"`
		Index         uint64
		Time          uint64 `json:"world_time"`
		Version       uint32 `json:"game_version"`
		Hex           string
	}
	Gaps []struct {
		Shard       uint32
		Dropped     uint64
		FollowsLoss bool `json:"follows_loss"`
	}
	Missing []uint32 `json:"missing_shards"`
	Cursor  string
}

func (r *Reports) note(began float64, host uint32, isTaken bool) {
	answer, at := answers.Add(1), now()
	for _, it := range r.Events {
		report := unhex[Report](it.Hex)
		if it.Version != report.Patches+1 {
			broken("W2", "an event of version %d is called %d", report.Patches+1, it.Version)
		}
		if _, isKnown := known.Load(it.Session); isKnown {
			note(Event{Kind: "report", Text: map[bool]string{true: "taken"}[isTaken], Began: began, At: at, Host: host, Epoch: answer,
				Session: it.Session, Tick: it.Tick, Number: it.Index, ID: it.Time, Sum: report.Chain, Steps: report.Step})
		} else if !isLoad(it.Session) {
			broken("W2", "an event of session %d, which never played", it.Session)
		}
	}
	for _, it := range r.Gaps {
		if isTaken {
			note(Event{Kind: "gap", Text: map[bool]string{true: "loss"}[it.FollowsLoss], At: at, Host: host, Shard: it.Shard, Number: it.Dropped})
		}
	}
}

// readReports is a reader that often crashes: it forgets one answer in five, and sometimes sends a cursor of long ago.
func readReports(part, parts int) {
	cursors, deadline := []any{nil}, 1e18
	for ; now() < deadline; time.Sleep(time.Duration(pick([]int{5, 5, 20, 20, 50, 300})) * time.Millisecond) {
		isLast, began, answer := isLastReading.Load(), now(), Reports{}
		if isLast {
			deadline = min(deadline, began+30)
		} else if notReading.Load() {
			continue
		}
		cursor := pick(append(slices.Repeat(cursors[len(cursors)-1:], 9), pick(cursors)))
		status, host := call("POST", "/v1/events", map[string]any{"acknowledge": cursor, "part": []int{part, parts}, "wait_ms": pick([]int{0, 200, 1000})}, &answer)
		if status != 200 {
			continue
		}
		isTaken := rand.N(5) > 0
		if answer.note(began, host, isTaken); isTaken {
			cursors = append(cursors, answer.Cursor)
		}
		if isLast && len(answer.Events)+len(answer.Gaps)+len(answer.Missing) == 0 {
			return
		}
	}
	broken("W2", "the events could not be read to their end in 30 s, when all was well again")
}

func startReaders() {
	for part := range 2 {
		readers.Add(1)
		go func() { readReports(part, 2); readers.Done() }()
	}
}

func finishReaders() {
	isLastReading.Store(true)
	readers.Wait()
}
