#include "control/proof/confirming.h"

#include <algorithm>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration try_again_for = 1500ms;

// A client waits for the round that is under way and for its own, so a slow store needs more.
constexpr Duration least_patience = 5s;
constexpr Duration most_patience = 25s;

void prove_until(Context& context, Instant last_try, const Reply<>& reply) {
  context.proof().prove([&context, last_try, reply](const Result<std::string>& proven) {
    if (proven) return reply({});
    context.loop.now() < last_try ? prove_until(context, last_try, reply)
                                  : reply(fail(proven.error()));
  });
}

}  // namespace

Duration patience_of_a_client(const Context& context) {
  return std::clamp(3 * context.proof().usual_time(), least_patience, most_patience);
}

void prove_for_a_client(Context& context, const Reply<>& reply) {
  // Emptied by its one use, so that neither a timer nor a round keeps the client's request alive.
  const auto unused = std::make_shared<Reply<>>(reply);
  const auto reply_once = [unused](const Result<>& proven) {
    if (*unused) std::exchange(*unused, nullptr)(proven);
  };
  prove_until(context, context.loop.now() + try_again_for, reply_once);
  if (!*unused) return;
  context.loop.after(patience_of_a_client(context), [&context, reply_once] {
    const std::string doubt = context.proof().doubt();
    reply_once(fail(Error{
        Problem::unavailable,
        doubt.empty() ? "The store or the other control nodes are too slow; try again." : doubt}));
  });
}

}  // namespace patchcensus
