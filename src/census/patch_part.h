// A part of a patch table, as the store holds it: a form, and then blocks of rows.
#pragma once

#include <deque>
#include <functional>

#include "census/patch_block.h"
#include "census/patch_table.h"

namespace patchcensus {

// Packs rows as they come, so it holds little more than the bytes of the part.
class PartWriter {
 public:
  explicit PartWriter(const TableForm& form);

  // The order of the rows may change. The region is ignored unless the form has them.
  void add(std::span<const Patch> patches, const std::string& region = "");
  void add(const PatchBatch& batch, const std::string& region = "");

  [[nodiscard]] uint64_t patches() const { return written_ + block_.size(); }

  // A sealed object; seal_of gives the checksum by which a result names it. A new part begins.
  [[nodiscard]] std::string take();

 private:
  // So many patches in a row belong to this region.
  struct RegionRows {
    std::string region;
    size_t patches = 0;
  };

  void note_added(size_t count, const std::string& region);
  void write_block(size_t count);

  TableForm form_;
  Writer out_;
  uint64_t written_ = 0;
  OpenBlock block_;
  std::deque<RegionRows> regions_;  // Of the open block.
};

struct PatchPart {
  TableForm form;
  uint64_t patches = 0;
  std::string blocks;  // Known to be well-formed.
};

// An error's message is a phrase that can follow the object's name.
[[nodiscard]] Result<PatchPart> decode_patch_part(std::string_view sealed);

// Takes some consecutive rows, all of one region.
using RowSink = std::function<void(std::span<const Patch>, std::string_view region)>;

void for_all_rows(const PatchPart& part, const RowSink& take);

[[nodiscard]] std::string to_csv(const PatchPart& part);

}  // namespace patchcensus
