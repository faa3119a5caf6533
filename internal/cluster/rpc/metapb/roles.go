package metapb

// The values of Node.Role.
const (
	RoleMeta    = "meta"
	RoleLog     = "log"
	RoleQuery   = "query"
	RoleFlush   = "flush"
	RoleGateway = "gateway"
)
