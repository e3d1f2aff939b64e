// A client with no library: measures each pair that opens in Z, and prints the delivered pairs as JSON
// when a request ends. It resumes by itself when its site restarts.
//
//     node examples/receiver.mjs FOLDER SITE [APP]

import { createHash } from "node:crypto";
import { existsSync, readFileSync, statSync } from "node:fs";
import { connect } from "node:net";

const [folder, site, app = "default"] = process.argv.slice(2);
const after = {}; // for each peer, the cursor of the last verdict
const last = {}; // and that verdict's history, which the site checks
const delivered = [];
const bits = new Map(); // by pair
const asked = []; // the pair of each measurement, by ref
let unanswered = 0; // measurements, whose answers may come after the request's end
let ended = false;
let run; // in which the cursors count
let dials = 0;
if (!existsSync(`${folder}/run.json`)) throw new Error(`${folder} is not a run folder`);
let name = site.replaceAll("%", "%25").replaceAll("/", "%2F");
if (Buffer.byteLength(name) > 240) name = `%%${createHash("sha256").update(site).digest("hex")}`;

function dial() {
  // On several machines, one of two files leads to the site.
  const gateways = `${folder}/${dials++ % 2 ? "forwarded/gateways" : "gateways"}`;
  const file = `${gateways}/${name}.json`;
  if (!existsSync(file)) return setTimeout(dial, 50);
  const { host, port, token, proof, place } = JSON.parse(readFileSync(file, "utf8"));
  // A copy of a folder has the original's addresses, until its own sites have started.
  if (place.inode !== statSync(gateways).ino) return setTimeout(dial, 50);
  const socket = connect({ host, port, noDelay: true }).setEncoding("utf8");
  const send = (command) => socket.write(JSON.stringify(command) + "\n");
  let partial = ""; // a line that the connection's end cuts short is dropped with it
  let trusted = false; // while the site is down, another program may have its port
  socket.setTimeout(5000, () => trusted || socket.destroy());
  socket.on("data", (text) => {
    const lines = (partial + text).split("\n");
    partial = lines.pop();
    for (const line of lines) {
      trusted ||= line.includes(proof);
      if (!trusted) return socket.destroy();
      const message = JSON.parse(line);
      hear(message, send);
      if (finishIfDone()) return socket.removeAllListeners("close").destroy();
    }
  });
  socket.on("error", () => {}).on("close", () => {
    unanswered = 0; // those results are lost
    finishIfDone() || setTimeout(dial, 50);
  });
  send({ type: "hello", token, app, after, last });
}

function hear(message, send) {
  if (["delivered", "void", "ended"].includes(message.type)) {
    after[message.peer] = message.cursor;
    last[message.peer] = message.history;
  }
  switch (message.type) {
    case "welcome":
      if (message.run !== (run ??= message.run)) throw new Error("the folder now has another run");
      console.error(`connected to ${message.site}`);
      break;
    case "opened":
      send({ type: "measure", ref: asked.push(message.pair) - 1, pair: message.pair, basis: "Z" });
      unanswered++;
      break;
    case "measured":
      bits.set(asked[message.ref], message.bit);
      unanswered--;
      break;
    case "delivered":
      delivered.push(message);
      break;
    case "ended":
      ended = true;
      break;
    case "refused":
      console.error(`${message.reason}: ${message.message}`);
      if (message.ref === null) process.exit(1);
      unanswered--;
  }
}

function finishIfDone() {
  if (!ended || unanswered) return false;
  const rows = delivered.map(({ pair, position, bit }) => ({ pair, position, bit: bit ?? bits.get(pair) }));
  process.stdout.write(JSON.stringify(rows) + "\n", () => process.exit());
  return true;
}

dial();
