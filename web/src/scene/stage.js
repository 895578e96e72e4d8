// The renderer, the light and all that is drawn, at a quality that the machine can keep up.

import * as THREE from 'three';

import { distance } from '../geometry.js';
import { ChaseCamera } from './camera.js';
import { Figures } from './figures.js';
import { Land } from './land.js';
import { HAZE, Sky, SUN } from './sky.js';
import { updraftMaterial } from './updraft.js';

const QUALITIES = {
  high: { rangeM: 900, shadows: true, antialias: true, pixelRatio: Math.min(devicePixelRatio, 2), restMs: 0 },
  // Drawing in software would take every core, and the client needs a little of one every 10 ms.
  low: { rangeM: 400, shadows: false, antialias: false, pixelRatio: 0.6, restMs: 50 },
};
const SHADOW_RANGE_M = 70;
const SHADOW_TEXELS = 2048;
const SLOW_FRAME_S = 1 / 28;

function drawsInSoftware() {
  const gl = document.createElement('canvas').getContext('webgl2');
  if (!gl) throw new Error('This browser has no WebGL 2.');
  const name = gl.getParameter(gl.getExtension('WEBGL_debug_renderer_info')?.UNMASKED_RENDERER_WEBGL ?? gl.RENDERER);
  return /swiftshader|llvmpipe|software|basic render/i.test(name);
}

function sunlight(shadows) {
  const sun = new THREE.DirectionalLight(0xffe6c0, 2.7);
  const side = SHADOW_RANGE_M;
  sun.castShadow = shadows;
  sun.shadow.mapSize.setScalar(SHADOW_TEXELS);
  Object.assign(sun.shadow, { normalBias: 0.12, bias: -0.0001, radius: 2, intensity: 0.8 });
  Object.assign(sun.shadow.camera, { left: -side, right: side, top: side, bottom: -side, far: 800 });
  return sun;
}

export class Stage {
  #scene = new THREE.Scene();
  #slowFrames = 0;
  #renderer; #quality; #adapts; #chase; #land; #sky; #sun; #people; #ghost;

  constructor(canvas, world, chosen) {
    this.#quality = QUALITIES[chosen] ?? QUALITIES[drawsInSoftware() ? 'low' : 'high'];
    this.#adapts = !chosen && !this.#quality.restMs;
    const { rangeM, shadows, antialias, pixelRatio } = this.#quality;
    this.#renderer = new THREE.WebGLRenderer({ canvas, antialias, stencil: true });
    this.#renderer.setPixelRatio(pixelRatio);
    this.#renderer.shadowMap.enabled = shadows;

    this.#chase = new ChaseCamera(world);
    this.#land = new Land(world, rangeM);
    this.#sky = new Sky(rangeM);
    this.#sun = sunlight(shadows);
    this.#people = new Figures();
    this.#ghost = new Figures({ ghostly: true });
    this.#scene.fog = new THREE.Fog(HAZE, rangeM * 0.04, rangeM);
    this.#scene.add(new THREE.HemisphereLight(0xc4dcff, 0xc9a58c, 1.5), this.#sun, this.#sun.target);
    this.#scene.add(this.#land, this.#sky, this.#people, this.#ghost);

    const resize = () => {
      this.#renderer.setSize(innerWidth, innerHeight, false);
      this.#chase.aspect = innerWidth / innerHeight;
    };
    addEventListener('resize', resize);
    resize();
  }

  /** Calls `frame` with the seconds since its last call, for ever. */
  everyFrame(frame) {
    let last = performance.now();
    const next = (now) => {
      const seconds = THREE.MathUtils.clamp((now - last) / 1000, 0.001, 0.25);
      last = now;
      frame(seconds);
      if (this.#adapts) this.#adapt(seconds);
      if (this.#quality.restMs) setTimeout(() => requestAnimationFrame(next), this.#quality.restMs);
      else requestAnimationFrame(next);
    };
    requestAnimationFrame(next);
  }

  draw(seconds, { me, ghost, others, aim }) {
    this.#chase.follow(seconds, me, aim);
    this.#land.surround(this.#chase.position);
    this.#sky.surround(seconds, this.#chase.position);
    this.#aimSun(me.position_m);
    updraftMaterial.uniforms.seconds.value += seconds;
    this.#people.show(seconds, [['me', me], ...others], this.#chase.position);
    // A ghost inside the player would only flicker.
    this.#ghost.opacity = THREE.MathUtils.smoothstep(distance(me.position_m, ghost.position_m), 0.15, 0.6);
    this.#ghost.show(seconds, [['me', ghost]], this.#chase.position);
    this.#renderer.render(this.#scene, this.#chase);
  }

  /** The shadow map follows the player by whole texels, or its edges would crawl. */
  #aimSun(position) {
    const texel = (2 * SHADOW_RANGE_M) / SHADOW_TEXELS;
    const turn = this.#sun.shadow.camera.quaternion;
    const target = this.#sun.target.position.fromArray(position);
    target.applyQuaternion(turn.clone().invert()).divideScalar(texel).round().multiplyScalar(texel).applyQuaternion(turn);
    this.#sun.position.copy(target).addScaledVector(SUN, 400);
  }

  #adapt(seconds) {
    this.#slowFrames = seconds > SLOW_FRAME_S ? this.#slowFrames + 1 : Math.max(0, this.#slowFrames - 1);
    if (this.#slowFrames < 30) return;
    this.#slowFrames = 0;
    this.#renderer.setPixelRatio(Math.max(0.75, this.#renderer.getPixelRatio() * 0.8));
  }
}
