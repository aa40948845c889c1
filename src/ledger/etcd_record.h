// The layout of a record in etcd's database.
#pragma once

#include <cstddef>

namespace patchcensus::etcd_record {

// The bucket "key" maps  revision (8 bytes) | '_' | step (8 bytes)  to a record with these fields.
// The key of a removal ends in a further 't', and its record has only the first field.
inline constexpr size_t revision_key_bytes = 17;
inline constexpr size_t key_field = 1;
inline constexpr size_t created_field = 2;
inline constexpr size_t revision_field = 3;
inline constexpr size_t puts_field = 4;  // How often the key has been put since it was made.
inline constexpr size_t value_field = 5;

}  // namespace patchcensus::etcd_record
