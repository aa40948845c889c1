// Control nodes ask each other whether their stores have some objects (Proof::ask_others).
//
// A look at a large map takes minutes, so these questions are no part of a round of the proof. Many
// can be open at once. Each is repeated until it is settled, and a node that is still looking says
// so each time.
#pragma once

#include "control/gate.h"
#include "control/proof/peers.h"

namespace patchcensus {

// Used from the loop's thread.
class Sightings {
 public:
  static constexpr int offload_threads = 48;

  Sightings(Loop& loop, Engine& engine, Store& store, PeerSettings settings, uint64_t random)
      : loop_(loop),
        engine_(engine),
        store_(store),
        settings_(std::move(settings)),
        last_id_(random) {}

  // The other nodes are asked only if `first` do not settle it soon.
  void ask(const std::vector<std::string>& keys, bool are_stored, NodeSet first,
           const Reply<>& reply);

  // Whether the message was one of ours.
  [[nodiscard]] bool take(Lane lane, std::string_view message);

 private:
  enum class Seen : uint8_t { not_yet, all, not_all, nothing };

  struct Question {
    std::vector<std::string> keys;
    Seen wanted = Seen::all;
    Reply<> reply;
    Instant last_heard;
    NodeSet agreeing;
    NodeSet differing;
  };

  using Look = std::pair<uint32_t, uint64_t>;  // The node that asks, and its question's id.

  void send(Lane lane, uint64_t id, NodeSet nodes);
  void ask_again(uint64_t id, Duration pause);
  void on_question(Lane lane, const Look& look, const std::vector<std::string>& keys);
  void answer(Lane lane, const Look& look, Seen seen);
  void on_answer(uint32_t node, uint64_t id, Seen seen);
  void settle(uint64_t id, bool has_majority);

  Loop& loop_;
  Engine& engine_;
  Store& store_;
  const PeerSettings settings_;
  uint64_t last_id_;
  std::map<uint64_t, Question> questions_;
  std::map<Look, Seen> looks_;
  Gate gate_{loop_, offload_threads};
};

}  // namespace patchcensus
