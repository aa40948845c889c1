#include "control/proof/confirming.h"

#include <algorithm>

#include "control/whole.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration try_again_for = 1500ms;

// A client waits for the round that is under way and for its own, so a slow store needs more.
constexpr Duration least_patience = 5s;
constexpr Duration most_patience = 25s;

void look_for(Context& context, const Objects& objects, const Reply<>& reply) {
  context.look_gate.offload(
      objects.user, [&context, objects] { return check_stored(context.store, objects.keys); },
      reply);
}

// A store that is only full gives no proof, but is not in doubt.
void look_after_proof(Context& context, const Objects& objects, const Reply<>& on_look,
                      const Reply<>& on_doubt) {
  context.proof().prove([=, &context](const Result<std::string>& proven) {
    if (!proven && !context.proof().doubt().empty()) return on_doubt(fail(proven.error()));
    look_for(context, objects, on_look);
  });
}

void prove_until(Context& context, Instant last_try, const Objects& written, const Reply<>& reply) {
  const auto on_outcome = [=, &context](const auto& proven) {
    if (proven) return reply({});
    const Error& error = proven.error();
    if (error.problem == Problem::unavailable && context.loop.now() < last_try)
      return prove_until(context, last_try, written, reply);
    reply(fail(Error{Problem::unavailable, error.message}));
  };
  if (written.keys.empty()) return context.proof().prove(on_outcome);
  context.proof().prove([](const Result<std::string>& /*both_share_one_round*/) {});
  prove_stored(context, written.keys, std::bind_front(look_for, std::ref(context), written),
               on_outcome);
}

// Calls `reply` by itself once a client has waited long enough.
Reply<> in_time_for_a_client(Context& context, const Reply<>& reply) {
  // Emptied by its one use, so that neither a timer nor a round keeps the client's request alive.
  const auto reply_once = [unused = std::make_shared<Reply<>>(reply)](const Result<>& proven) {
    if (*unused) std::exchange(*unused, nullptr)(proven);
  };
  context.loop.after(patience_of_a_client(context), [&context, reply_once] {
    const std::string doubt = context.proof().doubt();
    reply_once(fail(Error{
        Problem::unavailable,
        doubt.empty() ? "The store or the other control nodes are too slow; try again." : doubt}));
  });
  return reply_once;
}

}  // namespace

Duration patience_of_a_client(const Context& context) {
  return std::clamp(3 * context.proof().usual_time(), least_patience, most_patience);
}

// The looks come after the stamp, so that they are at the store that is proven.
void prove_stored(Context& context, const std::vector<std::string>& keys,
                  const std::function<void(const Reply<>&)>& look, const Reply<>& reply) {
  // Of the round, of our look, and of the others'. The first error in that order counts.
  const auto outcomes = std::make_shared<std::array<std::optional<Result<>>, 3>>();
  const auto note = [outcomes, unused = std::make_shared<Reply<>>(reply)](size_t which,
                                                                          const auto& outcome) {
    outcomes->at(which) = outcome ? Result<>() : fail(outcome.error());
    const auto open = std::ranges::find_if(*outcomes, [](auto& each) { return !each || !*each; });
    if (!*unused || (open != outcomes->end() && !*open)) return;
    std::exchange(*unused, nullptr)(open == outcomes->end() ? Result<>() : **open);
  };
  const auto on_stamped = [=, &context] {
    look(std::bind_front(note, 1));
    context.proof().ask_others(keys, /*are_stored=*/true, std::bind_front(note, 2));
  };
  context.proof().prove_written(on_stamped, std::bind_front(note, 0));
}

void prove_missing(Context& context, const Objects& objects, const Reply<>& reply) {
  const Reply<> answer = in_time_for_a_client(context, reply);
  const auto on_look = [=, &context](const Result<>& stored) {
    if (!stored && stored.error().problem == Problem::damaged)
      return context.proof().ask_others(objects.keys, /*are_stored=*/false, answer);
    if (!stored) return answer(fail(Error{Problem::unavailable, stored.error().message}));
    answer(fail(Problem::unavailable,
                "The object {} was missing for a moment; try again, and check that every node has "
                "the store itself and not a copy of it.",
                objects.keys.front()));
  };
  look_after_proof(context, objects, on_look, answer);
}

void prove_unreadable(Context& context, const Objects& objects, const Reply<>& reply) {
  if (context.settings.control_nodes == 1) return reply({});
  const Reply<> answer = in_time_for_a_client(context, reply);
  const auto on_look = [=, &context](const Result<>& here) {
    if (here) return answer({});  // The fault is a worker's, or lies further into the file.
    context.proof().ask_others(
        objects.keys, /*are_stored=*/true, [=, &context](const Result<>& there) {
          if (!there) return answer({});
          answer(fail(Problem::unavailable, "Other control nodes can read {}, but {} cannot. {}",
                      objects.keys.front(), context.settings.node_name, here.error().message));
        });
  };
  look_after_proof(context, objects, on_look, answer);
}

void prove_for_a_client(Context& context, const Reply<>& reply, const Objects& written) {
  prove_until(context, context.loop.now() + try_again_for, written,
              in_time_for_a_client(context, reply));
}

}  // namespace patchcensus
