// How numbers are spelled.

export function size(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  let unit = 0;
  for (; bytes >= 999.5 && unit < units.length - 1; unit++) bytes /= 1024;
  return `${bytes.toFixed(unit > 0 && bytes < 9.95 ? 1 : 0)} ${units[unit]}`;
}

export const rate = (bytes) => `${size(bytes)}/s`;

export function duration(seconds) {
  const s = Math.round(seconds);
  if (seconds < 9.95) return `${seconds.toFixed(1)} s`;
  if (s < 100) return `${s} s`;
  if (s < 6000) return `${Math.round(s / 60)} min`;
  return `${(s / 3600).toFixed(1)} h`;
}

// seconds converts the nanoseconds in which the node gives durations.
export const seconds = (nanoseconds) => nanoseconds / 1e9;

export const number = (n) => n.toLocaleString("en");

export const count = (n, noun, plural = `${noun}s`) => `${number(n)} ${n === 1 ? noun : plural}`;

// percent never rounds up to 100.
export const percent = (part, whole) => `${whole > 0 ? Math.floor((100 * part) / whole) : 0}%`;

export const list = (...parts) => parts.filter(Boolean).join(" · ");
