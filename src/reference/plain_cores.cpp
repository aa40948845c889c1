#include "reference/plain_cores.h"

#include <cstdlib>

namespace patchcensus {

PlainCoreLabeler::PlainCoreLabeler(const Frame& frame)
    : depth_(frame.edge_depth),
      circle_(frame.edge_circle),
      row_(frame.bounds.row),
      cols_(frame.bounds.cols),
      wraps_(frame.wraps),
      rows_to_wait_(depth_),
      rows_(2 * depth_ + 1, std::vector<Code>(cols_, no_data)),
      of_patches_(frame),
      of_cores_(frame) {}

void PlainCoreLabeler::add_row(std::vector<Code> codes, Findings& findings) {
  rows_.pop_front();
  rows_.push_back(std::move(codes));
  if (rows_to_wait_-- > 0) return;
  if (depth_ > 0) {
    find_reaches();
    ++row_;
    std::vector<Code> cores(cols_);
    for (int64_t x = 0; x < cols_; ++x) cores[x] = is_core(x) ? rows_[depth_][x] : no_data;
    credit(of_cores_.add_row(cores), findings);
  }
  const std::vector<Patch> patches = of_patches_.add_row(rows_[depth_]);
  findings.closed.insert(findings.closed.end(), patches.begin(), patches.end());
}

// The last row holds no core, so none is left open.
void PlainCoreLabeler::finish(Findings& findings) {
  for (int64_t i = 0; i < depth_; ++i) add_row(std::vector<Code>(cols_, no_data), findings);
  const std::vector<Patch> patches = of_patches_.finish();
  findings.closed.insert(findings.closed.end(), patches.begin(), patches.end());
  findings.edges = of_patches_.edges();
}

void PlainCoreLabeler::find_reaches() {
  reaches_.clear();
  for (int64_t down = -depth_; down <= depth_; ++down) {
    const auto holds = [&](int64_t cols) {
      return circle_.radius_m > 0 ? circle_.holds(row_, cols, down)
                                  : cols + std::abs(down) <= depth_;
    };
    int64_t reach = -1;
    while (reach < depth_ && holds(reach + 1)) ++reach;
    reaches_.push_back(reach);
  }
}

bool PlainCoreLabeler::is_core(int64_t x) const {
  for (int64_t down = -depth_; down <= depth_; ++down) {
    const int64_t reach = reaches_[depth_ + down];
    if (!wraps_ && (x < reach || x + reach >= cols_)) return false;
    for (int64_t other = x - reach; other <= x + reach; ++other) {
      const int64_t col = other >= 0 && other < cols_ ? other : (other % cols_ + cols_) % cols_;
      if (rows_[depth_ + down][col] != rows_[depth_][x]) return false;
    }
  }
  return true;
}

// These cores ended in the row before, which is the last that the patches' labeler has seen.
void PlainCoreLabeler::credit(const std::vector<Patch>& cores, Findings& findings) {
  for (size_t i = 0; i < cores.size(); ++i) {
    Patch& patch = of_patches_.patch_in_last_row(of_cores_.last_columns()[i]);
    patch.core_size += cores[i].size();
    patch.cores += 1;
    findings.closed_cores.push_back(cores[i]);
  }
}

}  // namespace patchcensus
