// Answers a census in one request. A query acknowledges nothing, so it has no record in the ledger,
// needs no proof of the store, and writes nothing (journal/queries.md).
//
//     read the ledger -> resolve -> place and plan -> wait for a turn -> run -> put the text
//     together
//
// The read of the ledger begins after the query came, so the query sees every change that was
// confirmed before. Nothing keeps its maps from being removed meanwhile. A version's cells never
// change, so that can only make it fail, and it then begins again with the newer names.
#pragma once

#include "control/jobs.h"
#include "control/query/query_plan.h"
#include "control/query/query_queue.h"
#include "control/tokens.h"

namespace patchcensus {

struct Query {
  Caller caller;
  std::string visitor;
  Json request;           // The body of a job.
  SharedGeoJson geojson;  // Its polygons, if it had them inline.
  Reserve reserve = reserve_nothing;
  SentShapes shapes;
};

class Queries {
 public:
  static constexpr size_t offload_threads = 8;

  Queries(Context& context, Jobs& jobs, std::shared_ptr<Placer> placer);
  Queries(const Queries&) = delete;
  Queries& operator=(const Queries&) = delete;

  // Replies once, with the result's text or an error, unless the query is called off first by the
  // function that this returns.
  std::function<void()> ask(Query query, Reply<std::string> reply);

 private:
  struct Asked;

  // For a callback. It does nothing if the query has ended, or has begun again.
  template <class Then>
  auto for_this_try(const Asked& asked, Then then);

  [[nodiscard]] Result<> check_room(const Asked& asked) const;
  void begin(Asked& asked);
  void prepare(Asked& asked, std::optional<JobRecord> earlier);
  void enqueue(Asked& asked, QueryPlan plan);
  void start_piece(Asked& asked, size_t piece);
  void on_outcome(Asked& asked, size_t piece, Result<Outcome> outcome);
  void write_answer(Asked& asked);
  void fail_or_begin_again(Asked& asked, const Error& error);
  void end_if_late(uint64_t number);
  void stop_pieces(Asked& asked);
  void end(Asked& asked, Result<std::string> answer);

  Context& context_;
  Jobs& jobs_;
  std::shared_ptr<Placer> placer_;
  Gate gate_{context_.loop, offload_threads, /*spare=*/2};
  QueryQueue small_;
  QueryQueue large_;
  uint64_t asked_so_far_ = 0;
  std::map<std::string, size_t> preparing_;  // By account: those that are not in a queue yet.
  std::map<uint64_t, std::shared_ptr<Asked>> unanswered_;
};

}  // namespace patchcensus
