import { MAX_VALUE_SIZE } from "../encoding.js";
import { ShiftKVError } from "../errors.js";

/** Allows for a value of which JSON escapes every byte. */
const MAX_LINE_LENGTH = 7 * MAX_VALUE_SIZE;

export interface ServerEvent {
  name: string;
  data: string;
}

/**
 * Parses the Server-Sent Events of a node, each of which has one data line. `EventSource` hides the response's headers,
 * and a package would keep browsers from loading this one without a bundler.
 */
export class EventParser {
  /** Whether an event has begun. Comments and `end` do not count, because they do not show that the node can read. */
  hasStarted = false;
  private readonly decoder = new TextDecoder();
  private partialLine = "";
  private event: Partial<ServerEvent> = {};

  /** Returns the events that `chunk` completes. */
  parseChunk(chunk: Uint8Array): ServerEvent[] {
    const lines = this.decoder.decode(chunk, { stream: true }).split("\n");
    lines[0] = this.partialLine + lines[0];
    if ((this.partialLine = lines.pop()!).length > MAX_LINE_LENGTH) {
      throw new ShiftKVError("unexpected-response", `a line of the stream exceeds ${MAX_LINE_LENGTH} characters`);
    }
    const events: ServerEvent[] = [];
    for (const line of lines) {
      if (line.startsWith("event:")) {
        this.event.name = line.slice("event:".length).trim();
        this.hasStarted ||= this.event.name !== "end";
      } else if (line.startsWith("data:")) {
        this.event.data = line.slice("data:".length);
      } else if (line === "" || line === "\r") {
        const { name, data } = this.event;
        events.push(...(name && data ? [{ name, data }] : []));
        this.event = {};
      }
    }
    return events;
  }
}
