// Reads a file of bbolt, the B+ tree in which etcd keeps its state, and checks the tree's shape.
//
// Pages 0 and 1 each name a root, and the newer one counts. The root's leaves list the *buckets*,
// each of which is a tree of its own. A page is a header, an array of fixed-size elements, and then
// the keys and values that the elements point to, with no gaps. Only the first two pages have
// checksums, but this layout is so redundant that a wrong count, size or pointer shows.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/result.h"

namespace patchcensus {

using BoltVisitor =
    std::function<Result<>(std::string_view bucket, std::string_view key, std::string_view value)>;

// Visits every entry, in order of bucket and key. Problem::damaged comes with a phrase such as
// "page 7 is malformed". Requires: nobody writes the file meanwhile.
[[nodiscard]] Result<> read_bolt_file(const std::filesystem::path& file, const BoltVisitor& visit);

}  // namespace patchcensus
