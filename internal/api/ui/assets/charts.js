// The drawings. Each is one canvas however many machines there are, and leaves on
// it a function `tip` that says what is at a point.

import { Level, describe, fetchingCell, state, sum } from "./model.js";
import { count, rate, size } from "./words.js";

const style = getComputedStyle(document.documentElement);

// begin clears a canvas, and returns its context in CSS pixels with its colours.
function begin(canvas, height) {
  const width = canvas.clientWidth;
  canvas.style.height = `${height}px`;
  canvas.width = Math.round(width * devicePixelRatio);
  canvas.height = Math.round(height * devicePixelRatio);
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  const known = {};
  return { pen, width, colour: (name) => (known[name] ??= style.getPropertyValue(`--${name}`)) };
}

// drawMachines draws a tile for each machine, which fills as its files arrive.
// Crowd is the size of the largest site, so that all sites share one scale.
export function drawMachines(canvas, machines, crowd, matches) {
  const step = Math.max(7, Math.min(22, Math.floor(Math.sqrt((canvas.clientWidth * 72) / crowd))));
  const side = step - (step > 13 ? 3 : step > 8 ? 2 : 1);
  const columns = Math.max(1, Math.floor(canvas.clientWidth / step));
  const { pen, colour } = begin(canvas, Math.ceil(machines.length / columns) * step);
  machines.forEach(({ level, name }, i) => {
    const x = (i % columns) * step, y = Math.floor(i / columns) * step, kind = state(level);
    const tile = (top, inset = 0) => {
      pen.beginPath();
      const round = side / 6;
      pen.roundRect(x + inset, y + top + inset, side - 2 * inset, side - top - 2 * inset, top ? [0, 0, round, round] : round);
    };
    pen.globalAlpha = matches(name) ? 1 : 0.15;
    pen.strokeStyle = pen.fillStyle = colour(kind === "working" ? "empty" : kind);
    tile(0, kind === "silent" ? 0.5 : 0);
    if (kind === "silent") return pen.stroke();
    pen.fill();
    if (kind === "working") {
      pen.fillStyle = colour(kind);
      tile(side * (1 - level / Level.done));
      pen.fill();
    }
  });
  canvas.tip = (x, y) => {
    const column = Math.floor(x / step);
    const machine = column < columns && machines[Math.floor(y / step) * columns + column];
    return machine && `${machine.name}\n${describe(machine.level)}`;
  };
}

// drawPieces draws the files side by side. A column's height is the share of the
// machines that hold those pieces.
export function drawPieces(canvas, files, machines) {
  const height = 40, least = 4;
  const { pen, width, colour } = begin(canvas, height);
  const gap = files.length > 64 ? 0 : 2;
  const step = (width - gap * (files.length - 1)) / sum(files, (f) => f.cells.length);
  const snap = (x) => Math.round(x * devicePixelRatio) / devicePixelRatio;
  const columns = [];
  let x = 0;
  for (const file of files) {
    for (const copies of file.cells) {
      const left = snap(x), right = Math.max(snap((x += step)), left + 1 / devicePixelRatio);
      pen.fillStyle = colour(copies === fetchingCell ? "fetching" : "missing");
      pen.fillRect(left, 0, right - left, height);
      if (copies > 0) {
        const bar = Math.max(least, height * Math.min(1, copies / machines));
        pen.fillStyle = colour(copies === 1 && machines > 1 ? "failed" : "done");
        pen.fillRect(left, height - bar, right - left, bar);
      }
      columns.push({ right, file, copies });
    }
    x += gap;
  }
  canvas.tip = (at) => {
    const { file, copies } = columns.find((c) => at < c.right) ?? {};
    const words = { [fetchingCell]: "on its way from the origin", 0: "not in this site yet" };
    return file && `${file.path ?? "A file"}, ${size(file.size)}\n${words[copies] ?? count(copies, "copy", "copies")}`;
  };
}

// drawRates draws samples of {time, rate}, with the latest on the right.
export function drawRates(canvas, samples, span) {
  const height = 34;
  const { pen, width, colour } = begin(canvas, height);
  pen.fillStyle = colour("rule");
  pen.fillRect(0, height - 1, width, 1);
  canvas.tip = null;
  if (samples.length < 2) return;
  const end = samples.at(-1).time, peak = Math.max(...samples.map((s) => s.rate));
  const shown = Math.min(span, Math.max(span / 6, end - samples[0].time));
  const x = (s) => width * (1 - (end - s.time) / shown);
  for (const s of samples) pen.lineTo(x(s), height - 1 - ((height - 4) * s.rate) / (peak || 1));
  pen.strokeStyle = pen.fillStyle = colour("origin");
  pen.lineWidth = 1.5;
  pen.lineJoin = "round";
  pen.stroke();
  pen.lineTo(width, height);
  pen.lineTo(x(samples[0]), height);
  pen.globalAlpha = 0.14;
  pen.fill();
  canvas.tip = (at) => `${rate((samples.find((s) => x(s) >= at) ?? samples.at(-1)).rate)}\npeak ${rate(peak)}`;
}
