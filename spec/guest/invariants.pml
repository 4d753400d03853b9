/* The verifier reports the text of a violated assertion, so each one tests a named variable. */
hidden byte dependency_is_saved, snapshots_are_consistent, requests_complete, later_guest_is_independent;
#define CHECK(name, condition) name = (condition); assert(name)
