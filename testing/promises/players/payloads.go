package main

// The payloads of States: whole states, deltas, step codes and digests.

import "slices"

// rebuild gives the state that a payload stands for, or nil if the client lacks what that takes.
func (c *Client) rebuild(r *reader, p packet, form byte, tick uint64) *held {
	got, digest, since := &held{tick: tick, at: p.at}, []byte(nil), tick
	if form == 3 {
		if digest = r.take(4); len(r.b) > 0 {
			form = r.u8()
		}
	}
	isPredicted := false
	if form == 0 {
		r.take(copy(got.state.bytes(), r.b))
	} else {
		var codes [][]byte
		if form == 2 {
			codes = c.takeCodes(r, digest != nil)
			since -= uint64(len(codes))
		} else if form != 3 {
			since -= r.varint()
		}
		base := c.confirmed
		if base == nil || base.tick > tick {
			base = c.held[p.peer]
		}
		if isPredicted = base == nil || base.tick < since || base.tick > tick; isPredicted {
			base = c.predict(since)
		}
		if base == nil || isPredicted && digest == nil {
			return nil
		}
		if got.state = base.state; form == 2 {
			for i := base.tick - since; i < uint64(len(codes)); i++ {
				c.decode(&got.state, codes[i], since+i+1)
			}
		} else if form != 3 {
			r.delta(got.state.bytes())
		}
	}
	isSound := digest == nil || le.Uint32(digest) == digestOf(got.state.bytes())
	if len(r.b) > 0 || !isSound && !isPredicted {
		broken("C2", "session %d, tick %d: bytes are left over, or the digest is wrong", c.id, tick)
	}
	if isPredicted {
		if c.hasMispredict = !isSound; !isSound {
			count("mispredict")
			return nil
		}
		count("predicted")
	} else if c.hasMispredict {
		expected := c.predict(tick)
		c.hasMispredict = expected == nil || expected.state != got.state
	}
	return got
}

func (r *reader) delta(state []byte) {
	for block := range ones(r.varint()) {
		groups := slices.Collect(ones(uint64(r.u8())))
		masks := r.take(len(groups))
		for i, group := range groups {
			for at := range ones(uint64(masks[i])) {
				state[block*64+group*8+at] = r.u8()
			}
		}
	}
}

func ones(mask uint64) func(func(int) bool) {
	return func(yield func(int) bool) {
		for i := 0; mask>>i != 0 && (mask>>i&1 == 0 || yield(i)); i++ {
		}
	}
}

func digestOf(bytes []byte) (sum uint32) {
	for i := 0; i < len(bytes); i += 8 {
		word := le.Uint64(bytes[i:]) ^ mix(uint64(i/8+1)*0x9e3779b97f4a7c15)
		product := word >> 32 * (word & 0xffffffff)
		sum += uint32(product ^ product>>32)
	}
	return
}
