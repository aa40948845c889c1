#include "ledger/bolt_file.h"

#include <unistd.h>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "store/file_reader.h"

namespace patchcensus {
namespace {

constexpr uint16_t branch_page = 1;
constexpr uint16_t leaf_page = 2;
constexpr uint32_t bucket_element = 1;
constexpr int max_depth = 32;

struct PageHeader {
  uint64_t id;
  uint16_t type;
  uint16_t elements;
  uint32_t extra_pages;
};

struct MetaPage {
  PageHeader header;
  uint32_t magic, version, page_bytes, flags;
  uint64_t root, sequence, free_list, pages, transaction, checksum;
};

// In both, `offset` is from the element to its key.
struct BranchElement {
  uint32_t offset, key_bytes;
  uint64_t child;
};
struct LeafElement {
  uint32_t flags, offset, key_bytes, value_bytes;
};
constexpr size_t element_bytes = 16;

// A bucket's value. A small bucket has no root, and its only page follows this header.
struct BucketHeader {
  uint64_t root, sequence;
};

uint64_t fnv1a(std::string_view bytes) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : bytes) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

std::optional<MetaPage> read_meta_page(const FileReader& file, uint64_t offset) {
  std::string bytes(sizeof(MetaPage), '\0');
  if (!file.read_at(offset, bytes)) return std::nullopt;
  const auto meta = Reader(bytes).fixed<MetaPage>();
  const size_t covered = offsetof(MetaPage, checksum) - sizeof(PageHeader);
  if (meta.checksum != fnv1a(bytes.substr(sizeof(PageHeader), covered))) return std::nullopt;
  return meta;
}

// If the newer one is spoilt, bbolt goes back one commit, and etcd applies its log again.
std::optional<MetaPage> current_meta_page(const FileReader& file) {
  const auto first = read_meta_page(file, 0);
  const auto second = read_meta_page(file, first ? first->page_bytes : getpagesize());
  return !first || (second && second->transaction > first->transaction) ? second : first;
}

auto malformed(uint64_t page) {
  return fail(Problem::damaged, "page {} is malformed", page);
}

// One pass over one tree.
class TreeWalk {
 public:
  using Visitor = std::function<Result<>(std::string_view key, std::string_view value)>;

  TreeWalk(const FileReader& file, const MetaPage& meta, uint32_t leaf_flags, Visitor visit)
      : file_(file), meta_(meta), leaf_flags_(leaf_flags), visit_(std::move(visit)) {}

  Result<> walk_page(uint64_t id, int depth = 0) {
    std::string page(meta_.page_bytes, '\0');
    if (depth > max_depth || id >= meta_.pages || !file_.read_at(id * meta_.page_bytes, page)) {
      return fail(Problem::damaged, "page {} is missing", id);
    }
    const auto header = Reader(page).fixed<PageHeader>();
    if (header.id != id || header.elements == 0 || header.extra_pages >= meta_.pages - id)
      return malformed(id);
    if (header.extra_pages > 0) {
      page.resize((header.extra_pages + size_t{1}) * meta_.page_bytes);
      if (!file_.read_at(id * meta_.page_bytes, page)) return malformed(id);
    }
    return walk_elements(page, depth);
  }

  Result<> walk_elements(std::string_view page, int depth = 0) {
    Reader elements(page);
    const auto header = elements.fixed<PageHeader>();
    if (!elements.ok() || (header.type != leaf_page && header.type != branch_page)) {
      return malformed(header.id);
    }
    Reader data(elements.rest());
    data.raw(header.elements * element_bytes);
    for (int index = 0; index < header.elements && data.ok(); ++index) {
      const size_t offset = elements.rest().size() - data.rest().size();
      if (header.type == leaf_page) {
        TRY(walk_leaf(elements.fixed<LeafElement>(), offset, data));
      } else {
        TRY(walk_branch(elements.fixed<BranchElement>(), offset, data, depth));
      }
    }
    if (!data.ok() || data.rest().size() > meta_.page_bytes) return malformed(header.id);
    return {};
  }

 private:
  // These two report a flaw in the element itself through `data`.
  Result<> walk_leaf(const LeafElement& element, size_t offset, Reader& data) {
    const std::string_view key = data.raw(element.key_bytes);
    const std::string_view value = data.raw(element.value_bytes);
    if (!data.require(data.ok() && element.offset == offset && element.flags == leaf_flags_ &&
                      key > last_key_ && key >= lower_bound_)) {
      return {};
    }
    last_key_ = key;
    return visit_(key, value);
  }

  Result<> walk_branch(const BranchElement& element, size_t offset, Reader& data, int depth) {
    const std::string_view key = data.raw(element.key_bytes);
    if (!data.require(data.ok() && element.offset == offset && key > last_key_)) return {};
    lower_bound_ = std::max(lower_bound_, std::string(key));
    return walk_page(element.child, depth + 1);
  }

  const FileReader& file_;
  const MetaPage& meta_;
  uint32_t leaf_flags_;
  Visitor visit_;
  std::string last_key_;
  std::string lower_bound_;  // That the branches above have promised for the next key.
};

}  // namespace

Result<> read_bolt_file(const std::filesystem::path& file, const BoltVisitor& visit) {
  const FileReader reader(file);
  const auto meta = current_meta_page(reader);
  if (!meta) return fail(Problem::damaged, "its first two pages do not match their checksums");
  const auto walk_bucket = [&](std::string_view name, std::string_view bucket) {
    TreeWalk walk(reader, *meta, 0, [&](std::string_view key, std::string_view value) {
      return visit(name, key, value);
    });
    Reader rest(bucket);
    const auto header = rest.fixed<BucketHeader>();
    return header.root == 0 ? walk.walk_elements(rest.rest()) : walk.walk_page(header.root);
  };
  return TreeWalk(reader, *meta, bucket_element, walk_bucket).walk_page(meta->root);
}

}  // namespace patchcensus
