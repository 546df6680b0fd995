// The page is a function of its link and of what has arrived, drawn anew when either changes.

import { drawAlerts } from "./alerts.js";
import { news } from "./api.js";
import { connectControls, drawControls } from "./controls.js";
import { drawDetail } from "./detail.js";
import { byId } from "./dom.js";
import { stayConnected } from "./live.js";
import { drawNodes } from "./nodes.js";
import { drawObjectives } from "./objectives.js";
import { drawOverview } from "./overview.js";
import { currentScene } from "./scene.js";
import { drawSplit } from "./split.js";
import { drawTrees } from "./trees.js";

const VIEWS = { overview: drawOverview, trees: drawTrees, nodes: drawNodes, split: drawSplit, objectives: drawObjectives };

function draw() {
  const scene = currentScene();
  drawControls(scene);
  drawAlerts(scene);
  const drawable = scene.charts || scene.view === "nodes";
  Object.keys(VIEWS).forEach((view) => (byId(view).hidden = view !== scene.view || !drawable));
  if (drawable) VIEWS[scene.view](scene);
  drawDetail(scene);
}

let scheduled = false;

/** A hidden tab gets no frames, so it neither draws nor asks for anything. */
function drawSoon() {
  if (scheduled) return;
  scheduled = true;
  requestAnimationFrame(() => {
    scheduled = false;
    draw();
  });
}

news.addEventListener("change", drawSoon);
addEventListener("hashchange", drawSoon);
// Silence is news too.
setInterval(drawSoon, 1_000);
connectControls();
stayConnected();
