//! Correctly rounded `fma` and `fmaf` for Windows builds with MinGW.
//!
//! Without the FMA instruction, `mul_add` calls these functions, and MinGW's own round more than
//! once. A client would then step to other bytes than its server. The linker finds ours first.

#![allow(unsafe_code, reason = "only a symbol of the same name can take the place of MinGW's")]

// SAFETY: it has the signature and the meaning of the C function whose name it takes.
#[unsafe(no_mangle)]
extern "C" fn fma(x: f64, y: f64, z: f64) -> f64 {
    libm::fma(x, y, z)
}

// SAFETY: as above.
#[unsafe(no_mangle)]
extern "C" fn fmaf(x: f32, y: f32, z: f32) -> f32 {
    libm::fmaf(x, y, z)
}
