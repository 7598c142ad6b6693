// Formats values for display.

export const formatNumber = (value) => value.toLocaleString("en", value < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 });
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatClock = (time) => new Date(time).toLocaleTimeString("en-GB");
export const formatDateTime = (time) => `${new Date(time).toLocaleDateString("en", { month: "short", day: "numeric" })} ${formatClock(time)}`;

export function formatTimestamp(time) {
  const date = new Date(time);
  return `${date.toLocaleDateString("sv")} ${formatClock(date)}.${String(date.getMilliseconds()).padStart(3, "0")}`;
}

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const index = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${formatNumber(byteCount / 1024 ** index)} ${units[index]}`;
}

export const formatRate = (value) => `${formatNumber(value)}/s`;
export const formatByteRate = (value) => `${formatBytes(value)}/s`;

export function formatDuration(milliseconds) {
  const seconds = Math.ceil(milliseconds / 1000);
  if (seconds < 120) return `${seconds} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

// Shows control and format characters as escapes, so that a name cannot hide or reorder text.
export const escapeName = (name) => name.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);

export const formatUser = (user) => (user.name ? `${escapeName(user.name)} (${user.uid})` : `uid ${user.uid}`);

// A path travels as base64, because it can be invalid UTF-8.
export const encodePath = (path) => btoa(String.fromCharCode(...new TextEncoder().encode(path)));
export const formatPath = (encodedPath) => escapeName(new TextDecoder().decode(Uint8Array.from(atob(encodedPath), (character) => character.charCodeAt(0))));
