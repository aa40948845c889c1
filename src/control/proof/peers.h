// Control nodes ask each other whether they have the same store.
//
// Questions and answers go to every control node on every lane, so any one lane is enough. Workers
// may send to that address but not listen there, so a secret in each message keeps them out.
#pragma once

#include <bitset>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "control/reply.h"
#include "engine/engine.h"
#include "ledger/owning_ledger.h"
#include "store/cluster_store.h"

namespace patchcensus {

struct PeerSettings {
  uint32_t node = 0;  // This one's place among the control nodes.
  uint32_t nodes = 1;
  std::string secret;  // The same on all of them.
};

using NodeSet = std::bitset<64>;
inline constexpr NodeSet all_nodes{UINT64_MAX};

// How each of their messages begins. The second fails `in` unless it is for this node.
[[nodiscard]] Writer message_from(const PeerSettings& settings, uint64_t id, NodeSet to);
[[nodiscard]] std::pair<uint32_t, uint64_t> read_sender_and_id(const PeerSettings& settings,
                                                               Reader& in);

// "Is this stamp in your store?" From a node that cannot write one: "Is yours no further than
// mine?"
struct StoreQuestion {
  uint64_t id = 0;  // One more than that of the node's last question.
  std::optional<Stamp> stamp;
  uint64_t stamps_so_far = 0;
  bool wants_place = false;

  // Unless `marks` is empty: "And are these there, with nobody who has taken the store from my
  // ledger, or my node from me?"
  std::string marks;
  uint64_t generation = 0;
  uint64_t claim = 0;
};

struct StoreAnswer {
  bool agrees = false;
  uint64_t claim = 0;  // Of the process that answers. See Witness::claim.
  std::string place;   // Where it found the stamp, if that was wanted. See store_place.h.
};

// Fails if a later process has claimed that node.
[[nodiscard]] Result<> check_claim(const OwningLedger& ledger, uint32_t node, uint64_t claim);

// Used from the loop's thread. A node says nothing if its store does not answer, or has the stamp
// but does not bear out the marks.
class Peers {
 public:
  struct Hooks {
    std::function<void(uint32_t node, uint64_t id, const StoreAnswer& answer)> on_answer;
    std::function<void()> on_missing_stamp;      // Then either the asker or this node has a copy.
    std::function<Result<std::string>()> place;  // ClusterStore::place.
  };

  Peers(Loop& loop, Engine& engine, Store& store, OwningLedger& ledger, PeerSettings settings,
        Hooks hooks);

  // It may be lost, so ask again until the answers have come.
  void ask(const StoreQuestion& question, NodeSet nodes);

  // Whether the message was one of ours.
  [[nodiscard]] bool take(Lane lane, std::string_view message);

 private:
  // The latest question of one other node.
  struct Asked {
    StoreQuestion question;
    std::optional<StoreAnswer> answer;
    bool is_looking = false;
  };

  // Two looks, side by side.
  struct Looks {
    std::optional<Result<StoreAnswer>> at_stamp;
    std::optional<Result<>> at_marks;
  };

  void on_question(Lane lane, uint32_t asker, const StoreQuestion& question);
  void look(uint32_t asker);
  [[nodiscard]] Result<> check_marks(uint32_t asker, const StoreQuestion& question) const;
  void on_looks(uint32_t asker, const StoreQuestion& question, const Looks& looks);
  [[nodiscard]] std::string answer_for(uint32_t asker) const;
  void send_on_all_lanes(const std::string& message);

  Loop& loop_;
  Engine& engine_;
  Store& store_;
  OwningLedger& ledger_;
  const PeerSettings settings_;
  const Hooks hooks_;
  std::map<uint32_t, Asked> asked_;
};

}  // namespace patchcensus
