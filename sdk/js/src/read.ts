import type { Call } from "./call.js";
import { getReplyError, isRejection, type Reply } from "./reply.js";

/**
 * Returns the first answer that `decodeAnswer` finds in a reply, or undefined if the key is proved absent. A response
 * that only a proxy can have sent, such as a 404 without its problem type, counts as a failure of that endpoint.
 */
export async function awaitRead<Answer>(
  call: Call,
  decodeAnswer: (reply: Reply) => Answer | undefined,
): Promise<Answer | undefined> {
  try {
    for (let attempt; (attempt = await call.awaitReply());) {
      const answer = decodeAnswer(attempt.reply);
      if (answer === undefined && !isRejection(attempt.reply)) {
        call.recordFailure(attempt);
        continue;
      }
      call.recordAnswer(attempt);
      if (answer === undefined && attempt.reply.error?.code !== "not-found") {
        throw getReplyError(attempt.reply);
      }
      return answer;
    }
    throw call.getTimeoutError();
  } finally {
    call.stop();
  }
}
