const smallNumbers = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const largeNumbers = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const threeDigits = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, notation: "compact" });
const missingValue = "–";

/** @param {number | undefined} value */
export function formatNumber(value) {
  return value === undefined ? missingValue : (value < 10 ? smallNumbers : largeNumbers).format(value);
}

/** @param {number} value */
export function formatCompactNumber(value) {
  return threeDigits.format(value);
}

/** @param {number | undefined} seconds */
export function formatSeconds(seconds) {
  if (seconds === undefined) {
    return missingValue;
  }
  return Math.abs(seconds) < 0.9995 ? `${threeDigits.format(Math.round(seconds * 1e4) / 10)} ms` : `${smallNumbers.format(seconds)} s`;
}

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {string} duration A protobuf duration, such as "1.5s". */
export function formatDuration(duration) {
  return formatSeconds(Number.parseFloat(duration)).replace(" ", "\u00a0");
}
