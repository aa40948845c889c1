// Objects that a record or a manifest says are in the store. For one of those to be missing is
// damage, as it is for it to be altered, and the sentence names the object.
//
// An object that a former ledger may yet remove gets a *spare*, "<key>.spare/<generation>", which
// stands in for it once it is missing. control/whole.h says when.
#pragma once

#include <string>
#include <string_view>

#include "store/store.h"

namespace patchcensus {

// How the sentence ends, for a part of a map and for what a job wrote or was given.
inline constexpr std::string_view import_again = "restore it or import the map again";
inline constexpr std::string_view submit_again = "submit the job again";

// `flaw` is a phrase that can follow the object's name, such as "is cut short".
[[nodiscard]] tl::unexpected<Error> damaged_object(std::string_view key, std::string_view flaw,
                                                   std::string_view remedy);

// The key, if the error is that of damaged_object() for an object that is not there. Else empty.
[[nodiscard]] std::string missing_object_of(const Error& error);

// For a file that this node has long failed to read. `cause` is a sentence.
[[nodiscard]] tl::unexpected<Error> unreadable_object(std::string_view key, std::string_view cause);

// The key, if the text has the sentence of unreadable_object(). Else empty.
[[nodiscard]] std::string unreadable_object_in(std::string_view text);

// `outcome` is what the store answered when it was asked for the object.
[[nodiscard]] Result<std::string> promised(Result<std::string> outcome, std::string_view key,
                                           std::string_view remedy);

// With `prefix_bytes`, as Store::get_prefix.
[[nodiscard]] Result<std::string> get_promised(Store& store, const std::string& key,
                                               std::string_view remedy,
                                               std::optional<uint64_t> prefix_bytes = {});

// As Store::get_range.
[[nodiscard]] Result<std::string> get_promised_range(Store& store, const std::string& key,
                                                     std::string_view remedy, uint64_t offset,
                                                     uint64_t size_bytes);

// As Store::copy, but a bucket's copy is read back, and written again if it differs.
[[nodiscard]] Result<> copy_and_compare(Store& store, const std::string& from,
                                        const std::string& to);

[[nodiscard]] Result<> make_spare(Store& store, const std::string& key, uint64_t generation);
[[nodiscard]] bool is_spare(const std::string& key);

// That object or a spare of it in a listing, or null.
[[nodiscard]] const ObjectInfo* find_promised(const std::vector<ObjectInfo>& objects,
                                              const std::string& key);

// Sees, by one listing, that the objects which other nodes have written are all there.
// Requires: each key lies below `folder`.
[[nodiscard]] Result<> check_present(Store& store, const std::string& folder,
                                     const std::vector<std::string>& keys);

// What `decode` makes of the bytes. Its error's message is such a phrase.
template <class Decode>
[[nodiscard]] auto read_promised(Store& store, const std::string& key, std::string_view remedy,
                                 Decode decode) -> decltype(decode(std::string_view())) {
  TRY_ASSIGN(const std::string bytes, get_promised(store, key, remedy));
  auto value = decode(bytes);
  if (!value) return damaged_object(key, value.error().message, remedy);
  return value;
}

}  // namespace patchcensus
