#include "ledger/witness.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <random>
#include <sstream>

#include "base/first_error.h"
#include "base/in_parallel.h"

namespace patchcensus {
namespace {

constexpr size_t names_for_each_remover = 32;
constexpr size_t most_removers = 8;

std::string text_of(const std::optional<LogPosition>& mark) {
  return mark ? fmt::format("{}.{}", mark->term, mark->index) : "x";
}

// Nothing if name_of did not make `name`. A cluster may be restored with another number of nodes.
// The marks of the one then say nothing about a node of the other, except which ledger is newer.
std::optional<Marks> marks_in(const std::string& name, size_t nodes) {
  Marks marks(std::ranges::count(name, '_'));
  std::istringstream words(name);
  std::string word;
  std::getline(words, word, '_');
  for (auto& mark : marks) {
    LogPosition position;
    std::getline(words, word, '_');
    if (std::sscanf(word.c_str(), "%" SCNu64 ".%" SCNu64, &position.term, &position.index) == 2) {
      mark = position;
    }
  }
  if (marks.empty() || name_of(marks) != name) return std::nullopt;
  return marks.size() == nodes ? marks : Marks(nodes, highest(marks));
}

Marks higher(Marks first, const Marks& second) {
  for (size_t node = 0; node < first.size(); ++node) {
    first[node] = std::max(first[node], second[node]);
  }
  return first;
}

std::string claim_name(size_t node, uint64_t claim) {
  return fmt::format("claim_{}_{}", node, claim);
}

void note_claim_in(const std::string& name, std::vector<uint64_t>& claims) {
  size_t node = 0;
  uint64_t claim = 0;
  if (std::sscanf(name.c_str(), "claim_%zu_%" SCNu64, &node, &claim) == 2 && node < claims.size() &&
      claim_name(node, claim) == name) {
    claims[node] = std::max(claims[node], claim);
  }
}

std::string skip_name(uint64_t term) {
  return fmt::format("skip_{}", term);
}

uint64_t skip_in(const std::string& name) {
  uint64_t term = 0;
  const bool is_skip = std::sscanf(name.c_str(), "skip_%" SCNu64, &term) == 1;
  return is_skip && skip_name(term) == name ? term : 0;
}

bool contains(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

Witness::Witness(std::shared_ptr<Store> store, const std::string& cluster_id, size_t nodes,
                 const std::string& release)
    : store_(std::move(store)),
      folder_(fmt::format("ledger/{}/", cluster_id)),
      release_name_(release.empty() ? "" : "release_" + release),
      marks_(nodes),
      claims_(nodes) {}

Result<> Witness::refresh() {
  TRY(read_marks());
  return {};
}

Result<bool> Witness::lists(const std::string& name) {
  TRY_ASSIGN(const Marks listed, read_marks());
  const auto wanted = marks_in(name, listed.size());
  return wanted && higher(listed, *wanted) == listed;
}

Result<Marks> Witness::read_marks() {
  std::unique_lock lock(mutex_);
  const uint64_t listing = ++listings_begun_;
  lock.unlock();
  TRY_ASSIGN(const auto objects, store_->list(folder_));
  lock.lock();
  std::vector<std::string> names;
  Marks listed(marks_.size());
  for (const ObjectInfo& object : objects) {
    names.push_back(object.key.substr(folder_.size()));
    if (const auto marks = marks_in(names.back(), marks_.size())) listed = higher(listed, *marks);
    note_claim_in(names.back(), claims_);
    highest_skip_ = std::max(highest_skip_, skip_in(names.back()));
  }
  if (listing > listing_of_names_) {
    listing_of_names_ = listing;
    names_ = std::move(names);
  }
  marks_ = higher(marks_, listed);
  refreshed_ = true;
  return listed;
}

Marks Witness::marks() const {
  const std::lock_guard lock(mutex_);
  return refreshed_ ? marks_ : Marks();
}

bool Witness::has_lost_its_marks() const {
  const bool has_had_quorum = !noted_releases().empty();
  const std::lock_guard lock(mutex_);
  return marks_ == Marks(marks_.size()) && (has_had_quorum || std::ranges::max(claims_) > 0);
}

bool Witness::knows_each_node() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::none_of(names_, [&](const std::string& name) {
    return std::cmp_not_equal(std::ranges::count(name, '_'), marks_.size()) &&
           marks_in(name, marks_.size()) == marks_;
  });
}

Marks Witness::marks_left_by(uint64_t generation) const {
  const std::lock_guard lock(mutex_);
  Marks left(marks_.size());
  for (const std::string& name : names_) {
    const auto marks = marks_in(name, left.size());
    if (marks && generation_of(highest(*marks)) == generation) left = higher(left, *marks);
  }
  return left;
}

uint64_t Witness::generation() const {
  return generation_of(highest(marks()));
}

Result<> Witness::record(const Marks& marks) {
  std::unique_lock lock(mutex_);
  const Marks raised = higher(marks_, marks);
  lock.unlock();
  TRY(put(name_of(raised)));
  lock.lock();
  marks_ = higher(marks_, raised);
  return {};
}

Result<> Witness::stand_aside(size_t node) {
  std::unique_lock lock(mutex_);
  const std::string name = aside_name(node);
  lock.unlock();
  return put(name);
}

Result<> Witness::step_back_in(size_t node) {
  std::unique_lock lock(mutex_);
  std::vector notes{behind_name(node), aside_name(node), whole_name(node)};
  lock.unlock();
  return withdraw(std::move(notes));
}

Result<> Witness::withdraw(std::vector<std::string> notes) {
  std::unique_lock lock(mutex_);
  std::erase_if(notes, [&](const auto& name) { return !contains(names_, name); });
  lock.unlock();
  for (const std::string& name : notes) TRY(store_->remove(folder_ + name));
  return notes.empty() ? Result<>() : refresh();
}

bool Witness::stands_aside(size_t node) const {
  const std::lock_guard lock(mutex_);
  return contains(names_, aside_name(node));
}

Result<> Witness::stand_behind(size_t node) {
  TRY(stand_aside(node));
  std::unique_lock lock(mutex_);
  const std::string name = behind_name(node);
  lock.unlock();
  return put(name);
}

bool Witness::stands_behind(size_t node) const {
  const std::lock_guard lock(mutex_);
  return contains(names_, aside_name(node)) && contains(names_, behind_name(node));
}

Result<> Witness::note_whole_disk(size_t node, bool is_whole) {
  std::unique_lock lock(mutex_);
  const std::string name = whole_name(node);
  lock.unlock();
  return is_whole ? put(name) : withdraw({name});
}

bool Witness::has_whole_disk(size_t node) const {
  const std::lock_guard lock(mutex_);
  return contains(names_, whole_name(node));
}

Result<> Witness::announce_going_alone(size_t node, const std::string& attempt) {
  std::unique_lock lock(mutex_);
  const std::string name = alone_prefix(node) + attempt;
  lock.unlock();
  return put(name);
}

bool Witness::is_going_alone(size_t node, const std::string& attempt) const {
  const std::lock_guard lock(mutex_);
  const std::string prefix = alone_prefix(node) + attempt;
  return std::ranges::any_of(names_, [&](const auto& name) { return name.starts_with(prefix); });
}

Result<> Witness::withdraw_going_alone(size_t node, const std::string& attempt) {
  std::unique_lock lock(mutex_);
  const std::string prefix = alone_prefix(node) + attempt;
  std::vector<std::string> notes = names_;
  lock.unlock();
  std::erase_if(notes, [&](const auto& name) { return !name.starts_with(prefix); });
  for (const std::string& name : notes) TRY(store_->remove(folder_ + name));
  return notes.empty() ? Result<>() : refresh();
}

// The time, so that it is also above the claims that a copy of the store lacks.
Result<> Witness::claim(size_t node) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  std::unique_lock lock(mutex_);
  const uint64_t claim = std::max<uint64_t>(claims_[node] + 1 + std::random_device()() % 1'000'000,
                                            now / std::chrono::microseconds(1));
  claims_[node] = claim;  // A put that has failed may still land.
  lock.unlock();
  TRY(put(claim_name(node, claim)));
  lock.lock();
  own_node_ = node;
  own_claim_ = claim;
  return {};
}

void Witness::drop_claim() {
  const std::lock_guard lock(mutex_);
  own_claim_ = 0;
}

uint64_t Witness::own_claim() const {
  const std::lock_guard lock(mutex_);
  return own_claim_;
}

bool Witness::is_superseded(size_t node, uint64_t claim) const {
  const std::lock_guard lock(mutex_);
  return claim != 0 && claim < claims_[node];
}

bool Witness::has_lost_claim() const {
  const std::lock_guard lock(mutex_);
  return own_claim_ != 0 && own_claim_ < claims_[own_node_];
}

Result<> Witness::note_release() {
  return release_name_.empty() ? Result<>() : put(release_name_);
}

bool Witness::has_note_of_release() const {
  const std::lock_guard lock(mutex_);
  return contains(names_, release_name_);
}

std::vector<std::string> Witness::noted_releases() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> releases;
  for (const std::string& name : names_) {
    if (name.starts_with("release_")) releases.push_back(name.substr(name.find('_') + 1));
  }
  return releases;
}

Result<> Witness::leave_bait(const std::string& word) {
  return put("bait_" + word);
}

bool Witness::has_bait(const std::string& word) const {
  const std::lock_guard lock(mutex_);
  return contains(names_, "bait_" + word);
}

Result<> Witness::note_skip(uint64_t term) {
  TRY(put(skip_name(term)));
  const std::lock_guard lock(mutex_);
  highest_skip_ = std::max(highest_skip_, term);
  return {};
}

KnownTerms Witness::known_terms() const {
  const std::lock_guard lock(mutex_);
  return {.marked = highest(marks_).term, .skipped = highest_skip_};
}

bool Witness::is_before_a_skip(LogPosition position) const {
  constexpr uint64_t shortest_skip = 10;
  return position.term + shortest_skip <= highest(marks()).term;
}

// A single node has no rival that could know more than its disk.
Marks Witness::markable(Marks positions) const {
  if (positions.size() == 1) return positions;
  const std::lock_guard lock(mutex_);
  const KnownTerms known{.marked = highest(marks_).term, .skipped = highest_skip_};
  for (size_t node = 0; node < positions.size(); ++node) {
    const uint64_t own_mark = marks_[node].value_or(LogPosition{}).term;
    if (positions[node] && !known.may_mark(positions[node]->term, own_mark))
      positions[node].reset();
  }
  return positions;
}

Result<> Witness::tidy(Duration budget, Duration drafts_last) {
  TRY(refresh());
  std::unique_lock lock(mutex_);
  std::erase_if(to_remove_, [&](const std::string& name) { return !contains(names_, name); });
  lock.unlock();
  TRY(remove_outdated(budget));
  std::ignore = note_release();
  lock.lock();
  to_remove_ = outdated_names();
  spare_young_drafts(drafts_last);
  return {};
}

void Witness::spare_young_drafts(Duration drafts_last) {
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(drafts_seen_, [&](const auto& draft) { return !contains(names_, draft.first); });
  std::erase_if(to_remove_, [&](const std::string& name) {
    return name.ends_with(".tmp") &&
           now - drafts_seen_.try_emplace(name, now).first->second < drafts_last;
  });
}

// Every node writes names and every node removes them. One at a time and all in the same order,
// they would fall ever further behind on a store that is slow.
Result<> Witness::remove_outdated(Duration budget) {
  const auto deadline = std::chrono::steady_clock::now() + budget;
  std::ranges::shuffle(to_remove_, std::mt19937(std::random_device()()));
  const size_t removers = std::min(to_remove_.size() / names_for_each_remover + 1, most_removers);
  FirstError error;
  in_parallel(removers, to_remove_.size(), [&](const auto& next) {
    for (auto at = next(); at && std::chrono::steady_clock::now() < deadline; at = next()) {
      if (!error.note(store_->remove(folder_ + to_remove_[*at]))) return;
      const std::lock_guard lock(mutex_);
      std::erase(names_, to_remove_[*at]);
    }
  });
  return error.result();
}

Result<> Witness::put(const std::string& name) {
  std::unique_lock lock(mutex_);
  if (contains(names_, name)) return {};
  lock.unlock();
  TRY(store_->put(folder_ + name, ""));  // Most stores take an empty object even when full.
  lock.lock();
  names_.push_back(name);
  return {};
}

std::string Witness::aside_name(size_t node) const {
  return fmt::format("aside_{}_{}", node, text_of(marks_[node]));
}

std::string Witness::behind_name(size_t node) const {
  return fmt::format("behind_{}_{}", node, text_of(marks_[node]));
}

std::string Witness::whole_name(size_t node) const {
  return fmt::format("whole_{}_{}", node, text_of(marks_[node]));
}

std::string Witness::alone_prefix(size_t node) const {
  return fmt::format("alone_{}_{}_", node, generation_of(highest(marks_)));
}

// A name is needed while it carries some node's present mark.
std::vector<std::string> Witness::outdated_names() const {
  std::vector<std::string> outdated = names_;
  const bool summed_up = contains(names_, name_of(marks_));
  std::erase_if(outdated, [&](const std::string& name) {
    if (name == skip_name(highest_skip_) || name == release_name_) return true;
    const auto marks = marks_in(name, marks_.size());
    if (marks && summed_up) return *marks == marks_;
    for (size_t node = 0; node < marks_.size(); ++node) {
      if (marks ? (*marks)[node] == marks_[node] : name == aside_name(node)) return true;
      if (name == claim_name(node, claims_[node]) || name == behind_name(node)) return true;
      if (name == whole_name(node)) return true;
      if (name.starts_with(alone_prefix(node)) && !name.ends_with(".tmp")) return true;
    }
    return false;
  });
  return outdated;
}

std::string name_of(const Marks& marks) {
  std::string name = "held";
  for (const auto& mark : marks) name += '_' + text_of(mark);
  return name;
}

LogPosition highest(const Marks& marks) {
  LogPosition position;
  for (const auto& mark : marks) position = std::max(position, mark.value_or(LogPosition{}));
  return position;
}

}  // namespace patchcensus
