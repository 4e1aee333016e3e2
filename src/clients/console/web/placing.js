// Where things lie in a picture, and where the picture lies on the screen.

const MOST_SCREEN_PIXELS = 64; // For one of the detector's.

// `zoom` is 1 if the whole picture fits. `x` and `y` are the middle of the view, as shares of the
// picture's sides, so that a view means the same at any binning.
export const WHOLE_VIEW = { zoom: 1, x: 0.5, y: 0.5 };

// The picture's corner on the canvas, and the size there of one of its pixels.
export function placing(image, view, canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  const scale = view.zoom * Math.min(width / image.width, height / image.height);
  return {
    scale,
    left: width / 2 - view.x * image.width * scale,
    top: height / 2 - view.y * image.height * scale,
  };
}

export function moved(image, view, canvas, right, down) {
  const { scale } = placing(image, view, canvas);
  const share = (value) => Math.min(Math.max(value, 0), 1);
  if (view.zoom <= 1) return WHOLE_VIEW;
  return {
    zoom: view.zoom,
    x: share(view.x - right / scale / image.width),
    y: share(view.y - down / scale / image.height),
  };
}

// What is at the canvas's `point` stays there.
export function zoomed(image, view, canvas, point, factor) {
  const most = (MOST_SCREEN_PIXELS * image.bin) / placing(image, view, canvas).scale;
  const by = Math.min(factor, Math.max(most, 1));
  const right = (point.x - canvas.clientWidth / 2) * (1 - by);
  const down = (point.y - canvas.clientHeight / 2) * (1 - by);
  return moved(image, { ...view, zoom: view.zoom * by }, canvas, right, down);
}

// The module, row, column and value at the canvas's `point`, if a pixel is there.
export function pixelAt(image, view, canvas, point) {
  const { scale, left, top } = placing(image, view, canvas);
  const x = Math.floor((point.x - left) / scale);
  const y = Math.floor((point.y - top) / scale);
  for (const { module, corner, col_step: c, row_step: r, ...area } of image.patches) {
    const [dx, dy] = [x + 0.5 - corner[0], y + 0.5 - corner[1]];
    const size = c[0] * r[1] - c[1] * r[0];
    const row = Math.floor((c[0] * dy - c[1] * dx) / size);
    const col = Math.floor((dx * r[1] - dy * r[0]) / size);
    if (row < 0 || col < 0 || row >= area.rows || col >= area.cols) continue;
    return { module, row: area.row + row, col: area.col + col, value: image.pixels[y * image.width + x] };
  }
}

// Where the frame's spots are, in the picture's pixels.
export function spotPlaces({ patches, spots }) {
  return (spots ?? []).flatMap(([module, row, col]) =>
    patches.flatMap((it) => {
      const [down, along] = [row + 0.5 - it.row, col + 0.5 - it.col];
      if (it.module !== module || down < 0 || along < 0 || down >= it.rows || along >= it.cols) return [];
      const place = (axis) => it.corner[axis] + along * it.col_step[axis] + down * it.row_step[axis];
      return [{ x: place(0), y: place(1) }];
    }),
  );
}

// Each module's number and middle, in the picture's pixels.
export function moduleMiddles({ patches }) {
  return [...new Set(patches.map(({ module }) => module))].map((module) => {
    const own = patches.filter((patch) => patch.module === module);
    const middle = (axis) =>
      own.reduce((sum, it) => sum + it.corner[axis] + (it.cols * it.col_step[axis] + it.rows * it.row_step[axis]) / 2, 0) / own.length;
    return { module, x: middle(0), y: middle(1) };
  });
}
