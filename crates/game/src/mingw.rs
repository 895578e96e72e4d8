//! Correctly rounded `fma`, `fmaf`, `round` and `roundf` for Windows builds with MinGW.
//!
//! Without the FMA instruction, `mul_add` calls these functions, and MinGW's own round more than
//! once. A client would then step to other bytes than its server. The linker finds ours first.
//! MinGW's `round` takes the last number below one half for a tie.
//!
//! `surefoot.h` defines them too, in sections of the same names, of which the linker keeps one.

#![allow(unsafe_code, reason = "only a symbol of the same name can take the place of MinGW's")]

use std::arch::naked_asm;

// SAFETY: it jumps to a function with the signature and the meaning of the one whose name it takes.
#[unsafe(no_mangle)]
#[unsafe(naked)]
#[unsafe(link_section = ".text$fma")]
extern "C" fn fma(x: f64, y: f64, z: f64) -> f64 {
    naked_asm!(".linkonce discard", "jmp {}", sym fused)
}

// SAFETY: as above.
#[unsafe(no_mangle)]
#[unsafe(naked)]
#[unsafe(link_section = ".text$fmaf")]
extern "C" fn fmaf(x: f32, y: f32, z: f32) -> f32 {
    naked_asm!(".linkonce discard", "jmp {}", sym fused_f32)
}

// SAFETY: as above.
#[unsafe(no_mangle)]
#[unsafe(naked)]
#[unsafe(link_section = ".text$round")]
extern "C" fn round(x: f64) -> f64 {
    naked_asm!(".linkonce discard", "jmp {}", sym rounded)
}

// SAFETY: as above.
#[unsafe(no_mangle)]
#[unsafe(naked)]
#[unsafe(link_section = ".text$roundf")]
extern "C" fn roundf(x: f32) -> f32 {
    naked_asm!(".linkonce discard", "jmp {}", sym rounded_f32)
}

extern "C" fn fused(x: f64, y: f64, z: f64) -> f64 {
    libm::fma(x, y, z)
}

extern "C" fn fused_f32(x: f32, y: f32, z: f32) -> f32 {
    libm::fmaf(x, y, z)
}

extern "C" fn rounded(x: f64) -> f64 {
    libm::round(x)
}

extern "C" fn rounded_f32(x: f32) -> f32 {
    libm::roundf(x)
}
