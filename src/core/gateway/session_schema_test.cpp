#include "gateway/session_message.hpp"
#include "wire/test_schema.hpp"

namespace vento {
namespace {

TEST_F(WireSchemaTest, DeclaresTheSessionMessage) { check_types<SessionMessage>(); }

}  // namespace
}  // namespace vento
