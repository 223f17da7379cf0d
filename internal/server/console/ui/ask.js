// Asks the node, with the token that was pasted.

const mostBytes = 4 << 20;

export const currentToken = () => sessionStorage.getItem("token");

// ask returns a successful answer. For any other it throws an error with its status and its reason.
export async function ask(path, timeout, headers = {}) {
  const answer = await fetch(path, { headers: { ...headers, Authorization: `Bearer ${currentToken()}` }, cache: "no-store", signal: AbortSignal.timeout(timeout) });
  if (answer.ok) return answer;
  const problem = await answer.json().catch(() => ({}));
  throw Object.assign(new Error(problem.detail ?? answer.statusText), { status: answer.status });
}

// lines returns those of an NDJSON answer that end within about mostBytes. One reject can have 16 MiB.
export async function lines(answer) {
  const reader = answer.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let part; text.length < mostBytes && !(part = await reader.read()).done;) text += part.value;
  await reader.cancel();
  return text.split("\n").slice(0, -1).map((line) => JSON.parse(line));
}
