package main

// "Streams and acks" and "A view's bits", in docs/protocol/view-protocol.md.

import (
	"cmp"
	"slices"
)

const mostHandles = 1536

type Ack struct {
	Stream        uint32
	Number, Taken uint16
}

type Sighting struct {
	session            uint64
	tick, lead         uint32
	position, velocity Point
	bytes              [32]byte
}

func (s *Sighting) sight() Sight {
	return Sight{s.session, uint64(s.tick), le.Uint64(s.bytes[:]), s.position}
}

// Path has bends, the latest first. Each has only an ID, a time and a position.
type Path struct {
	bends []Sight
	isCut bool
}

type Handle struct {
	last      Sighting
	baselines [2]*Sighting
	isSighted bool // In the latest view.
	path      Path // To the last sighting.
}

type Table struct {
	Ack
	order   uint64 // The watch and the sequence of the latest view.
	handles []*Handle
	emptied []uint32 // The streams whose baselines the client has thrown away.
}

type bitReader struct {
	bytes []byte
	at    int
}

func (r *bitReader) bits(n uint64) (value uint64) {
	for i := range n {
		if r.at/8 < len(r.bytes) {
			value |= uint64(r.bytes[r.at/8]>>(r.at%8)&1) << i
		}
		r.at++
	}
	return
}

func (r *bitReader) signed(k uint64) int64 {
	var zeros, z uint64
	for ; r.bits(1) == 0; zeros++ {
		if zeros >= 64-k {
			panic("a number has too many zeros")
		}
	}
	if zeros == 0 {
		z = r.bits(k)
	} else {
		z = 1<<(k+zeros-1) + r.bits(k+zeros-1)
	}
	return int64(z>>1) ^ -int64(z&1)
}

func (r *bitReader) replacements(bytes *[32]byte) {
	for group := range 4 {
		if r.bits(1) == 1 {
			for i := range ones(r.bits(8)) {
				bytes[8*group+i] = byte(r.bits(8))
			}
		}
	}
}

func (t *Table) empty() {
	t.Ack, t.handles, t.emptied = Ack{}, nil, append(t.emptied, t.Stream)
}

// take applies a view. Only one of a stream that the client has left, and come back to, may fail.
func (t *Table) take(stream uint32, number uint16, tick uint32, bits []byte) (problem any, isExcused bool) {
	if stream != t.Stream {
		t.empty()
		t.Ack = Ack{stream, number, 0}
	} else {
		gap := number - t.Number
		t.Ack = Ack{stream, number, t.Taken<<gap | 1<<(gap-1)}
	}
	defer func() {
		if problem = recover(); problem != nil {
			isExcused = slices.Contains(t.emptied[1:], stream)
			t.empty()
		}
	}()
	t.decode(&bitReader{bytes: bits}, tick)
	return
}

func (t *Table) decode(r *bitReader, tick uint32) {
	timeCode, groundCode, heightCode := r.bits(2), r.bits(4), r.bits(4)
	placeCodes := [3]uint64{groundCode, heightCode, groundCode}
	var byteCodes [8]uint64
	for i := range byteCodes {
		byteCodes[i] = r.bits(3)
	}
	hasPaths := r.bits(1) == 1
	path := func(it Sighting) (path Path) {
		for velocity := it.velocity; hasPaths && !path.isCut && r.bits(1) == 1; {
			back := r.signed(5)
			if path.isCut = back == 0; back < 0 || back > 0xffff || back > 0 && len(path.bends) == 16 {
				panic("a path is too long")
			} else if back > 0 {
				for i := range it.position {
					it.position[i] += r.signed(placeCodes[i]) - velocity[i]*back/16
				}
				it.tick -= uint32(back)
				path.bends = append(path.bends, Sight{ID: it.session, Time: uint64(it.tick), Position: it.position})
			}
		}
		return
	}
	for _, it := range t.handles {
		if it != nil {
			it.isSighted = false
		}
	}
	var previous Point
	whole := func() *Handle {
		keeps, it := r.bits(1) == 1, Sighting{session: r.bits(r.bits(6) + 1), lead: uint32(r.signed(1))}
		for i := range previous {
			previous[i] += r.signed(14)
		}
		it.tick, it.position = tick+it.lead, previous
		r.replacements(&it.bytes)
		return &Handle{it, [2]*Sighting{map[bool]*Sighting{true: &it}[keeps]}, true, path(it)}
	}
	update := func(handle *Handle, which uint64, keeps, replaces bool) {
		if handle == nil || handle.baselines[which] == nil {
			panic("it needs a baseline that the client lacks")
		}
		base := handle.baselines[which]
		it := Sighting{session: base.session, lead: base.lead + uint32(r.signed(timeCode)), bytes: base.bytes}
		it.tick = tick + it.lead
		passed := int64(int32(it.tick - base.tick))
		for i, from := range base.position {
			if it.position[i] = from + base.velocity[i]*passed/16 + r.signed(placeCodes[i]); passed > 0 {
				if velocity := (it.position[i] - from) * 16 / passed; velocity == int64(int16(velocity)) {
					it.velocity[i] = velocity
				}
			}
		}
		for i, code := range byteCodes {
			if code < 6 {
				it.bytes[i] += byte(r.signed(code))
			} else if code == 6 {
				it.bytes[i] += byte(r.bits(8))
			}
		}
		if replaces {
			r.replacements(&it.bytes)
		}
		if handle.last, handle.isSighted, handle.path = it, true, path(it); keeps {
			handle.baselines[1-which] = &it
		}
	}
	for i := 0; r.at < 8*len(r.bytes); i++ {
		if r.bits(1) == 0 {
			continue
		} else if i >= mostHandles {
			panic("it has too many handles")
		}
		t.handles = append(t.handles, make([]*Handle, max(0, i+1-len(t.handles)))...)
		if r.bits(1) == 0 {
			update(t.handles[i], r.bits(1), r.bits(1) == 1, false)
		} else if r.bits(1) == 1 {
			t.handles[i] = nil
		} else if r.bits(1) == 0 {
			update(t.handles[i], r.bits(1), r.bits(1) == 1, true)
		} else if r.bits(1) == 1 {
			handle := t.handles[i]
			if handle == nil || handle.baselines[0] == nil {
				handle = &Handle{baselines: [2]*Sighting{{}}}
			}
			update(handle, 0, false, true)
		} else {
			old := t.handles[i]
			// The page does not say what becomes of the other baselines. They stay if the session does.
			if t.handles[i] = whole(); old != nil && old.last.session == t.handles[i].last.session {
				t.handles[i].baselines = [2]*Sighting{cmp.Or(t.handles[i].baselines[0], old.baselines[0]), old.baselines[1]}
			}
		}
	}
}
