// For node -r. The first request that has the words "lose-answer" in it loses its connection just as its answer arrives.
const { Socket } = require("net");

const write = Socket.prototype.write;
Socket.prototype.write = function (data, ...rest) {
  if (data.includes("lose-answer")) {
    Socket.prototype.write = write;
    this.removeAllListeners("data").once("data", () => this.destroy(new Error("the answer is lost")));
  }
  return write.call(this, data, ...rest);
};
