// People and their gliders. One jointed rig is posed for each in turn, and its parts' places are
// copied into instanced meshes, so a crowd costs as many draw calls as one figure.

import * as THREE from 'three';

import { turn } from '../geometry.js';
import { chance, facets, merge, paint } from './shapes.js';

const { clamp, damp, degToRad } = THREE.MathUtils;
const MAX_FIGURES = 400;
/** Beyond this a figure is drawn ever larger than life, or a far glider would be a speck. */
const LIFE_SIZE_WITHIN_M = 30;
const [SKIN, DARK, CREAM, LEATHER, DYED] = [0xf2c49b, 0x33384f, 0xfff3da, 0x7a4f34, 0xffffff];

const limb = (top, bottom, length, y, colour) => paint(new THREE.CylinderGeometry(top, bottom, length, 6).translate(0, y, 0), colour);
const box = (size, at, colour) => paint(new THREE.BoxGeometry(...size).translate(...at), colour);
const ball = (radius, at, colour) => paint(new THREE.IcosahedronGeometry(radius, 1).translate(...at), colour);

/** Every other panel of an arched, swept wing. */
function wing(parity, colour) {
  const edge = (across, back) => [across * 2.1, 0.42 * (1 - across ** 2) - back * 0.5 + 0.15, -0.75 + 0.95 * across ** 2 + back * (1.35 - across ** 2)];
  const corners = [];
  for (let panel = parity; panel < 7; panel += 2) {
    const [left, right] = [panel / 3.5 - 1, (panel + 1) / 3.5 - 1];
    corners.push(edge(left, 0), edge(left, 1), edge(right, 1), edge(left, 0), edge(right, 1), edge(right, 0));
  }
  return paint(new THREE.BufferGeometry().setAttribute('position', new THREE.Float32BufferAttribute(corners.flat(), 3)), colour);
}

const strut = (side) => limb(0.018, 0.018, 0.95, 0.47, LEATHER).rotateZ(-side * 0.9).translate(side * 0.34, -0.35, -0.05);
const leg = merge([limb(0.115, 0.085, 0.66, -0.33, DARK), box([0.17, 0.2, 0.28], [0, -0.75, -0.04], LEATHER)]);
const arm = merge([limb(0.075, 0.06, 0.52, -0.26, CREAM), ball(0.075, [0, -0.56, 0], SKIN)]);

/** Each part's joint, its shape, and whether it takes its wearer's colour. A figure faces -z. */
const PARTS = [
  ['hips', merge([limb(0.2, 0.29, 0.68, 0.26, DYED), ball(0.215, [0, 0.83, 0.045], DYED)]), true],
  ['hips', merge([ball(0.18, [0, 0.8, -0.04], SKIN), limb(0.17, 0.23, 0.1, 0.62, CREAM), limb(0.255, 0.268, 0.07, 0.14, LEATHER), box([0.3, 0.32, 0.16], [0, 0.38, 0.25], LEATHER)])],
  ['scarf', box([0.13, 0.6, 0.02], [0, -0.3, 0], CREAM)],
  ['leftLeg', leg], ['rightLeg', leg], ['leftArm', arm], ['rightArm', arm],
  ['glider', wing(0, DYED), true],
  ['glider', merge([wing(1, CREAM), strut(1), strut(-1)])],
];

function rig() {
  const joints = { root: new THREE.Object3D() };
  const joint = (name, parent, ...at) => {
    joints[parent].add((joints[name] = new THREE.Object3D()));
    joints[name].position.set(...at);
  };
  joint('hips', 'root', 0, 0.85, 0);
  joint('glider', 'root', 0, 2.3, -0.15);
  joint('scarf', 'hips', 0.12, 0.64, 0.2);
  for (const [side, x] of [['left', -1], ['right', 1]]) {
    joint(`${side}Leg`, 'hips', x * 0.125, 0, 0);
    joint(`${side}Arm`, 'hips', x * 0.27, 0.53, 0);
  }
  joints.root.rotation.order = 'YXZ';
  return joints;
}

/** What a figure's look remembers from frame to frame, so that it blends between poses. */
class Motion {
  heading = 0; bank = 0; stride = 0; pace = 0; air = 0; glide = 0; seconds = 0;

  constructor(id) {
    const hue = chance(Number(id) % 9973, 1);
    this.colour = id === 'me' ? new THREE.Color(0xf0452c) : new THREE.Color().setHSL(0.1 + 0.8 * hue, 0.8, 0.55, THREE.SRGBColorSpace);
  }

  advance(seconds, { velocity_m_s: [east, , south], yaw_degrees, mode }) {
    const speed = Math.hypot(east, south);
    const gliding = mode === 'gliding';
    const travel = speed > 0.5 ? (Math.atan2(east, -south) * 180) / Math.PI : this.heading;
    const off = turn(this.heading, gliding ? yaw_degrees : travel);
    this.heading += damp(0, off, gliding ? 4 : 14, seconds);
    this.bank = damp(this.bank, gliding ? clamp(off / 50, -0.7, 0.7) : 0, 6, seconds);
    this.pace = damp(this.pace, Math.min(speed / 7, 1.3), 12, seconds);
    this.air = damp(this.air, gliding || mode === 'airborne' ? 1 : 0, 14, seconds);
    this.glide = damp(this.glide, gliding ? 1 : 0, 12, seconds);
    this.stride += seconds * (5 + Math.min(speed, 11) * 1.1);
    this.seconds += seconds;
  }

  pose({ root, hips, glider, scarf, leftLeg, rightLeg, leftArm, rightArm }) {
    const { pace, air, glide } = this;
    const [run, fall] = [pace * (1 - air), air * (1 - glide)];
    const [swing, sway] = [Math.sin(this.stride) * run * 0.85, Math.sin(this.seconds * 3) * glide * 0.12];
    root.rotation.set(0, -degToRad(this.heading), -this.bank);
    hips.position.y = 0.85 + Math.abs(Math.cos(this.stride)) * run * 0.07 + Math.sin(this.seconds * 2) * 0.008;
    hips.rotation.x = -0.2 * run - 0.25 * glide * pace;
    leftLeg.rotation.x = swing + 0.6 * fall + sway - 0.2 * glide;
    rightLeg.rotation.x = -swing - 0.4 * fall - sway - 0.2 * glide;
    leftArm.rotation.set(-swing + 3.1 * glide, 0, -0.15 - 1.1 * fall);
    rightArm.rotation.set(swing + 3.1 * glide, 0, 0.15 + 1.1 * fall);
    scarf.rotation.x = -0.5 - Math.min(pace, 1) * (0.9 + 0.15 * Math.sin(this.seconds * 19));
    glider.scale.set(glide, Math.sqrt(glide), Math.sqrt(glide)).addScalar(1e-4);
  }
}

export class Figures extends THREE.Group {
  #joints = rig();
  #motions = new Map();
  #material;

  constructor({ ghostly = false } = {}) {
    super();
    this.#material = ghostly
      ? new THREE.MeshLambertMaterial({ color: 0x5090a0, emissive: 0x2fb8f0, flatShading: true, transparent: true })
      : facets({ emissive: 0x181410 });
    // The ghost trails the player, so it is nearer the camera. It must not hide anybody.
    const stencil = ghostly ? { stencilFunc: THREE.NotEqualStencilFunc } : {};
    Object.assign(this.#material, { side: THREE.DoubleSide, forceSinglePass: true, stencilWrite: true, stencilRef: 1, stencilZPass: THREE.ReplaceStencilOp, ...stencil });
    for (const [, shape] of PARTS) {
      const mesh = new THREE.InstancedMesh(shape, this.#material, MAX_FIGURES);
      this.add(Object.assign(mesh, { frustumCulled: false, castShadow: !ghostly }));
    }
  }

  set opacity(part) {
    this.#material.opacity = part * 0.42;
    this.visible = part > 0;
  }

  /** Draws each `[id, pose]`, and nobody else. */
  show(seconds, people, eye) {
    const { root } = this.#joints;
    const motions = new Map();
    people.slice(0, MAX_FIGURES).forEach(([id, pose], index) => {
      const motion = this.#motions.get(id) ?? new Motion(id);
      motions.set(id, motion);
      motion.advance(seconds, pose);
      motion.pose(this.#joints);
      root.position.fromArray(pose.position_m);
      root.scale.setScalar(Math.max(1, root.position.distanceTo(eye) / LIFE_SIZE_WITHIN_M) ** 0.5);
      root.updateMatrixWorld();
      PARTS.forEach(([joint, , dyed], part) => {
        this.children[part].setMatrixAt(index, this.#joints[joint].matrixWorld);
        if (dyed) this.children[part].setColorAt(index, motion.colour);
      });
    });
    this.#motions = motions;
    for (const mesh of this.children) {
      mesh.count = motions.size;
      mesh.instanceMatrix.needsUpdate = true;
      if (mesh.instanceColor) mesh.instanceColor.needsUpdate = true;
    }
  }
}
