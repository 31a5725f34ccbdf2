/** Parts that the SVG charts share. */
import { createSvg } from "./dom.js";
import { formatPercent } from "./format.js";

const MARGIN = { left: 60, right: 24, top: 26, bottom: 24 };

/** @type {WeakMap<Element, {width: number, draw: (width: number) => Node[]}>} */
const figures = new WeakMap();
const observer = new ResizeObserver((entries) =>
  requestAnimationFrame(() => {
    for (const { target } of entries) {
      const figure = figures.get(target);
      if (figure && figure.width !== target.clientWidth) renderFigure(target, figure.draw);
    }
  }),
);

/**
 * Fills `element` with the nodes of `draw`, again after each resize, so that labels keep their size.
 * @param {Element} element @param {(width: number) => Node[]} draw
 */
export function renderFigure(element, draw) {
  const width = element.clientWidth;
  figures.set(element, { width, draw });
  element.replaceChildren(...(width > 0 ? draw(width) : []));
  observer.observe(element);
}

/** @param {number} x @param {number} y @param {string} text @param {"start" | "middle" | "end"} anchor */
export function createLabel(x, y, text, anchor) {
  return createSvg("text", { x, y, "text-anchor": anchor }, text);
}

/**
 * Returns a chart whose vertical axis is a percentage from 0 to `maxValue`. `toX` maps 0..1 and
 * `toY` maps a value to pixels.
 * @param {number} width @param {number} height @param {string} title @param {number} maxValue
 */
export function createChart(width, height, title, maxValue) {
  /** @param {number} fraction */
  const toX = (fraction) => MARGIN.left + fraction * (width - MARGIN.left - MARGIN.right);
  /** @param {number} value */
  const toY = (value) =>
    MARGIN.top + (1 - value / maxValue) * (height - MARGIN.top - MARGIN.bottom);
  const svg = createSvg(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title },
    createLabel(0, 11, title, "start"),
  );
  for (const value of [0, 0.25, 0.5, 0.75, 1].map((fraction) => fraction * maxValue)) {
    const y = toY(value);
    svg.append(
      createSvg("line", { x1: toX(0), x2: toX(1), y1: y, y2: y }),
      createLabel(toX(0) - 8, y + 4, formatPercent(value), "end"),
    );
  }
  return { svg, toX, toY, labelY: height - 6 };
}
