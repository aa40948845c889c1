#include "node/pulses.h"

namespace patchcensus {
namespace {

constexpr FormatTag pulse_tag = "PCpls001";
constexpr Duration pulse_every = std::chrono::seconds(1);
constexpr Duration silent_after = 5 * pulse_every;

}  // namespace

Pulses::Pulses(Loop& loop, Engine& engine, EngineListener& next, PeerSettings settings)
    : loop_(loop),
      engine_(engine),
      next_(next),
      settings_(std::move(settings)),
      last_heard_(settings_.nodes, loop.now()) {
  if (settings_.nodes > 1) send_later();
}

bool Pulses::is_silent(size_t node) const {
  return node != settings_.node && loop_.now() - last_heard_.at(node) > silent_after;
}

void Pulses::on_message(Lane lane, std::string message) {
  if (!message.starts_with(pulse_tag)) return next_.on_message(lane, std::move(message));
  Reader in(unseal(pulse_tag, message).value_or(""));
  const uint32_t sender = read_sender_and_id(settings_, in).first;
  if (in.finished()) last_heard_[sender] = loop_.now();
}

void Pulses::send_later() {
  loop_.after(pulse_every, [this] {
    Writer out = message_from(settings_, 0, all_nodes);
    engine_.send(settings_.node, control_address, seal(pulse_tag, out.take()));
    send_later();
  });
}

}  // namespace patchcensus
