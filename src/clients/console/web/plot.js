import { clock, dated, html, rounded, useEffect, useRef, zone } from "./ui.js";

export const COLOURS = ["#3fb6a8", "#f0b34b", "#8ea8ff", "#e98ac4", "#b5d86a", "#c9d3e0"];

// `data` is uPlot's: the x values, then each series. It is drawn again when `version` changes.
// `fromZero` is the least that the y axis reaches, if it starts at zero.
export function Plot({ data, version, labels, format = rounded, fromZero, stepped, time = true }) {
  const box = useRef(null);
  const plot = useRef(null);
  useEffect(() => {
    const axis = {
      stroke: "#93a1b3",
      font: "12px system-ui, sans-serif",
      grid: { stroke: "#232d3a", width: 1 },
      ticks: { show: false },
    };
    const clocks = (_, times) =>
      times.map((at) => (times.at(-1) - times[0] > 86400 ? dated(at, {}).slice(5, -3) : clock(at, {})));
    const range = (_, low, high) => [0, Math.max(fromZero, high * 1.1)];
    plot.current = new uPlot(
      {
        width: 0,
        height: 0,
        padding: [10, 28, 0, 0],
        legend: { show: false },
        cursor: { show: false },
        scales: { x: { time }, y: fromZero ? { range } : {} },
        axes: [
          { ...axis, size: 24, space: 90, ...(time && { values: clocks }) },
          { ...axis, size: 78, values: (_, values) => values.map(format) },
        ],
        series: [
          {},
          ...labels.map((_, index) => ({
            stroke: COLOURS[index % COLOURS.length],
            fill: fromZero ? `${COLOURS[index % COLOURS.length]}22` : undefined,
            width: 2,
            points: { show: false },
            paths: stepped ? uPlot.paths.stepped({ align: 1 }) : undefined,
          })),
        ],
      },
      data,
      box.current,
    );
    const observer = new ResizeObserver(([{ contentRect }]) =>
      plot.current.setSize({ width: contentRect.width, height: contentRect.height }),
    );
    observer.observe(box.current);
    return () => {
      observer.disconnect();
      plot.current.destroy();
    };
  }, [labels.length]);
  useEffect(() => plot.current.setData(data), [version]);
  return html`<div class="plot"><div ref=${box}></div>${time && data[0].length > 0 && html`<span class="zone">${zone(data[0].at(-1))}</span>`}</div>`;
}

export const Legend = ({ labels }) =>
  labels.map(
    (label, index) =>
      html`<span class="key"><i style=${{ background: COLOURS[index % COLOURS.length] }}></i>${label}</span>`,
  );
