// Bearings and distances.

/** From one bearing to another the short way round, in degrees. */
export const turn = (from, to) => ((((to - from) % 360) + 540) % 360) - 180;

export const distance = (a, b) => Math.hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]);
