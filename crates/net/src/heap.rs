//! What a long-lived packet loop asks of the allocator: that a burst does not cost memory for ever,
//! and that the memory in use is quick to reach.

use std::ops::Range;
use std::time::Instant;

use crate::sys;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// glibc begins each thread's heap at a multiple of this.
const THREAD_HEAP_BYTES: usize = 64 << 20;
/// A thread waits while its page is being moved. It gets this many times as long to catch up.
const REST_AFTER_MOVE: u32 = 10;

/// From now on, a large buffer goes back to the kernel when it is freed. Left alone, glibc stops
/// doing that after the first one, and strands them between small allocations that live on.
pub fn return_large_buffers() {
    sys::map_allocations_from(128 << 10);
}

/// Gives back the free pages if they are over a third of the heap, and otherwise moves the threads'
/// heaps to huge pages. Each undoes the other, so it never does both.
///
/// Call it every few seconds, from a thread that may block.
pub fn tidy() {
    let (spanned, free) = sys::heap_use();
    if free > spanned / 3 { sys::trim_heap() } else { move_to_huge_pages() }
}

/// A worker's sessions span more small pages than the TLB holds, and in a virtual machine each miss
/// costs about as much as a game's step. Where the kernel refuses, the pages stay as they are.
fn move_to_huge_pages() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for heap in maps.lines().filter_map(thread_heap) {
        for page in 0..heap.len() / HUGE_PAGE_BYTES {
            let started = Instant::now();
            if sys::collapse_pages(heap.start + page * HUGE_PAGE_BYTES, HUGE_PAGE_BYTES).is_ok() {
                std::thread::sleep(REST_AFTER_MOVE * started.elapsed());
            }
        }
    }
}

/// The addresses in a line of `/proc/self/maps`, if it describes a thread's heap.
fn thread_heap(line: &str) -> Option<Range<usize>> {
    let [addresses, "rw-p", _, _, "0"] = line.split_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    let (start, end) = addresses.split_once('-')?;
    let heap = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    heap.start.is_multiple_of(THREAD_HEAP_BYTES).then_some(heap)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_writable_anonymous_mapping_on_a_heaps_boundary_is_a_heap() {
        let heap = thread_heap("7f0004000000-7f0004a21000 rw-p 00000000 00:00 0 ");
        assert_eq!(heap, Some(0x7f00_0400_0000..0x7f00_04a2_1000));
        assert_eq!(thread_heap("7f0004a21000-7f0008000000 ---p 00000000 00:00 0 "), None);
        assert_eq!(thread_heap("7f0004001000-7f0004a21000 rw-p 00000000 00:00 0 "), None);
        assert_eq!(thread_heap("7f0004000000-7f0004a21000 rw-p 00000000 fe:00 81 /a/file"), None);
    }
}
