// Withdraws the indexes that must not be read, and submits jobs for the maps that have lost some.
//
// An index is withdrawn if a worker has found it faulty, or if it is a history and one of its maps
// has been deleted or replaced. Every control node does this. Each transaction names the revisions
// of the maps that it changes, so only one node's holds.
#pragma once

#include "control/context.h"

namespace patchcensus {

class IndexKeeper {
 public:
  explicit IndexKeeper(Context& context);
  IndexKeeper(const IndexKeeper&) = delete;
  IndexKeeper& operator=(const IndexKeeper&) = delete;
  ~IndexKeeper() { context_.runner.on_bad_derived = nullptr; }

  void on_poll();

 private:
  [[nodiscard]] std::optional<Transaction> withdrawing();
  [[nodiscard]] std::optional<Transaction> submitting() const;

  Context& context_;
  std::set<std::string> faulty_;  // Folders that workers have reported, until no map lists them.
  bool is_busy_ = false;
};

}  // namespace patchcensus
