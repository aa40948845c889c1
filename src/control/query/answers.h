// Gets the layers of a planned query. Each is remembered, or is being computed for another query
// already, or else goes to the workers in a new piece (journal/remembered-answers.md).
//
// A piece belongs to no query. It goes on while any still wants one of its layers. Its failure is
// that of the queries which want all of it, and the others ask again for their own layers.
//
// Keys hold the account, so no account is given a layer that another has asked for.
#pragma once

#include <unordered_map>

#include "base/memo.h"
#include "census/whole_layer.h"
#include "control/context.h"
#include "control/query/explanation.h"
#include "control/query/query_plan.h"
#include "control/query/query_queue.h"

namespace patchcensus {

class Answers {
  struct Piece;

 public:
  // One query's layers as they come in. It is called off by dropping it.
  struct Gathering {
    std::shared_ptr<const QueryPlan> plan;
    QueryQueue::Asker asker;
    Reserve reserve;
    Reply<> reply;  // Called once, perhaps at once.

    WholeLayers layers;
    std::vector<size_t> wanted;
    size_t layers_left = 0;
    uint64_t text_bytes = 0;
    Json run;  // What was computed for this query, and how many layers were not.
    std::vector<std::shared_ptr<Piece>> pieces;

    std::shared_ptr<Gathering> landmarks;     // If its layers need any, this comes first.
    std::shared_ptr<const QueryPlan> served;  // In that one: the plan that needs them.

    std::string traceparent;
    Explanation explanation;

    // Whether it is for the same layers, and has not failed.
    [[nodiscard]] bool can_stand_in_for(const Gathering& other) const;
  };

  explicit Answers(Context& context);
  Answers(const Answers&) = delete;
  Answers& operator=(const Answers&) = delete;
  ~Answers();

  // For a query that is not yet planned. If small ones must wait, so must all.
  [[nodiscard]] Result<> check_room(const QueryQueue::Asker& asker) {
    return small_.check_room(asker);
  }

  void gather(const std::shared_ptr<Gathering>& gathering);

  static void reply_if_over(Gathering& gathering);

  // Whether none of its pieces has had its turn.
  [[nodiscard]] static bool is_queued(const Gathering& gathering);

  // What its pieces wait for, such as a store that is away. Those give up their places to others.
  std::string set_aside_if_stuck(const Gathering& gathering);

  // Call it now and then for a query that is slow. It may reply.
  void pass_long_pieces(const std::shared_ptr<Gathering>& whole);

 private:
  struct Waiter {
    std::weak_ptr<Gathering> gathering;
    std::vector<std::pair<size_t, size_t>> layers;  // Their numbers in the piece and in the query.
  };
  struct LayerInFlight {
    Piece* piece = nullptr;
    size_t number = 0;
  };

  [[nodiscard]] QueryQueue::Limits present_limits_of_large() const;
  void pause_large_ones_after(Duration processor_time);
  void find_or_order(const std::shared_ptr<Gathering>& gathering, std::span<const size_t> layers);
  [[nodiscard]] bool join(const std::shared_ptr<Gathering>& gathering, size_t layer);
  [[nodiscard]] Result<> order(const std::shared_ptr<Gathering>& gathering,
                               std::span<const size_t> layers);
  [[nodiscard]] bool waits_for_landmarks(const std::shared_ptr<Gathering>& gathering,
                                         std::span<const size_t> layers);
  void do_without_missing_landmarks(Gathering& gathering,
                                    const std::shared_ptr<const QueryPlan>& of_landmarks,
                                    std::vector<size_t>& needy);
  void order_again(const std::shared_ptr<Gathering>& gathering);
  [[nodiscard]] bool leaves_its_account(Gathering& gathering);
  [[nodiscard]] bool returns_to_its_account(Gathering& gathering);
  [[nodiscard]] bool has_long_queries(const QueryQueue::Asker& asker);
  void order_as_large(const std::shared_ptr<Gathering>& gathering);
  void start(const std::shared_ptr<Piece>& piece);
  void withdraw(Piece& piece);
  [[nodiscard]] bool is_worth_remembering(const LayerPlan& layer);
  void on_outcome(const Piece& piece, Outcome outcome);
  void offer_for_a_recheck(const Piece& piece, const Trace& trace, const WholeLayers& layers);
  void on_failure(const Piece& piece, const Error& error);

  Context& context_;
  QueryQueue small_;
  QueryQueue large_;
  std::unordered_map<std::string, Piece*> started_;  // By id.
  Memo remembered_;
  std::unordered_map<std::string, LayerInFlight> in_flight_;              // By key.
  std::map<std::pair<std::string, std::string>, Instant> long_visitors_;  // And since when.
  size_t pieces_ = 0;
  uint64_t queries_ordered_ = 0;
  double large_cost_over_estimate_ = 1;  // Lately. A plan does not know what workers remember.
  Instant large_ones_pause_until_ = Instant::min();
  std::unordered_map<Gathering*, std::shared_ptr<Gathering>> unawaited_;  // Those of landmarks.
};

}  // namespace patchcensus
