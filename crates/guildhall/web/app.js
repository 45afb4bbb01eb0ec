var De=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function x(r,e){if(!r)throw new De(e)}var au="6368616e6e656c";function Vs(r){return r.endsWith(`${au}00`)?"SinceJoin":r.endsWith(`${au}01`)?"Full":null}function re(r){return Vs(r)!==null}function Sp(r,e){return`${r.slice(0,48)}${au}${e===
"Full"?"01":"00"}`}function Ep(r){if(r.kind==="Expire")return r.retention_s>0;if(r.kind!=="Set")return["Message","Retract","Purge","Seal","Loss","Missing","Upgrade"].includes(r.kind);let e=r.value;return e.
kind==="Rule"?e.value.kind==="ReadOnly"||e.value.kind==="SlowS":e.kind!=="Name"&&e.kind!=="History"}function ba(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var va=r=>r?`"${r}" `:"";function tn(r,e=""){if(typeof r!="number")throw new TypeError(va(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(va(e)+"expected integer >= 0, got "+r);return r}function Ap(r,e=""){if(typeof r!="boolean")throw new TypeError(va(e)+"expected boolean, got type="+typeof r);return r}function fr(r,e,t=""){if(ba(r)&&(e===void 0||r.length===e))return r;e!==void 0&&tn(
e,"length");let n=ba(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=va(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function cu(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Mp(r,e){fr(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function ka(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function lu(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var Rp=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",vb=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function ze(r){if(fr(r),Rp)return r.toHex();
let e=[],t="";for(let n of r)e.push(vb[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Op(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function Te(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(Rp)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Op(r.charCodeAt(o)),a=Op(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function Ot(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];fr(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function fu(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>n&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?r(f,u):t(f,f.length),
r))}function kb(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function uu(r,e){return kb((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function Xs(r=32){tn(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var hu=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var du=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),Cp=Int8Array.from({length:128},(r,e)=>du.indexOf(e)),Sb=54e4,ur=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=Sb+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(du[s>>4],du[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**n,s<128)return x((s>0||n===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new De("Malformed")}},$o=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:n}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(Cp[e.
charCodeAt(o)]??-1)<<4|(Cp[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");n[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:Ur(e);if(this.length((t??e).
length),t)this.put(t);else for(let n=0;n<e.length;n++)this.number(1,e.charCodeAt(n))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let n=this.
grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function se(r,e){let t=new $o;return r.write(t,e),t.finish()}function Le(r,e){let t=new ur(e),n=r.read(t);return x(t.left===0,"Malformed"),n}function Tp(r,e){let t=new ur(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function Lp(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var mt=Lp(1),T=Lp(4),F={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function At(...r){
return{read(e){let t=r[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Se=At(
!1,!0),ct={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},Eb=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Ob=new TextEncoder;function Ur(r){return Ob.encode(r)}
var me={read(r){try{return Eb.decode(r.take(r.length()))}catch{throw new De("Malformed")}},write:(r,e)=>r.text(e)};function In(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function B(r){return{read:e=>Se.read(e)?r.read(e):null,write(e,t){Se.write(e,t!==null),t!==null&&r.write(e,t)}}}function M(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function ce(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function Ip(r,e){let t=M(ce(me,r),e),n=([s])=>ze(se(me,s));return{read(s){let o=t.read(s),i=o.map(n);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function E(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Wo(r,e){return{read:t=>Object.assign(r.read(t),e.read(t)),write(t,n){r.write(t,n),e.write(t,n)}}}function rn(r,e){let[t,n]=[At(0,1,2),B(r)];return{read(s){
let o=t.read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function Dr(r,e,t){return{read:n=>e(r.
read(n)),write:(n,s)=>r.write(n,t(s))}}var Go={value:At()};function de(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:E(s)})),t=At(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,
...o.read(n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var[Ab,Mb]=[16,1024],Rb=E({tag:mt,value:ct}),_p=M(Rb,Ab),pu={read(r){let e=_p.read(r),t=e.every(({tag:n,value:s},o)=>s.length>0&&n>(e[o-1]?.tag??-1));return x(t&&e.reduce((n,{value:s})=>n+s.length,0)<=
Mb,"Malformed"),e},write:_p.write};var bt=F,vt=F;var Js=4,Fr=1,Bp=2,lt=3,Xo=4,_n=1,Yo=6,v=In(32),_=In(32),Oe=In(64),Qe=In(16),ue="00".repeat(32);function ie(r){return E({value:r,signature:Oe})}var mu=At("Member","Moderator","Owner"),cs=At("SinceJoin",
"Full"),Sa=E({name:me,home:B(_)}),gu=de({Salt:{value:Qe},Hash:{value:v}}),zo=E({position:bt,cover:gu}),wu=In(16),Cb=de({Homeless:{},Home:{home:_},Demoted:{home:B(_),demoted:bt},Named:{home:B(_),demoted:B(
bt),naming:zo},Keyed:{home:B(_),demoted:B(bt),naming:B(zo),recovery:wu,number:T}}),jr=Dr(E({role:mu,joined:bt,joined_at:T,floor:bt,name:me,end:Cb}),({role:r,joined:e,joined_at:t,floor:n,name:s,end:o})=>{
let i={name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],l=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0};return{role:r,
joined:e,joined_at:t,floor:n,profile:i,demoted:a,naming:c,keys:l}},({role:r,joined:e,joined_at:t,floor:n,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:l}})=>{let f=u=>({role:r,joined:e,
joined_at:t,floor:n,name:s,end:u});return f(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:l}:a?{kind:"Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?
{kind:"Homeless"}:{kind:"Home",home:o})}),Np=E({expires:T,uses:B(T)}),Tb=E({maker:_,position:bt,use:de({Link:{},Offer:{},Gated:{gate:E({is_paused:Se,per_minute:B(T)})}})}),Ea=Dr(E({expires:T,end:rn(T,
Tb)}),({expires:r,end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.gate:{is_paused:!1,per_minute:null}}),
({expires:r,uses:e,origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,t?{...t,use:o}:void 0]}}),yu=E({user:_,
time:T}),Lb=E({read_only:Se,slow_s:T,no_circles:Se,guarded:Se,heir:B(_),closed:Se}),xu={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1,locked:!1},Ib=E({locked:Se,extensions:pu}),_b=E(
{losses:M(vt,1024),name:rn(zo,Ib),topic:B(zo),rules:Lb}),Oa=Dr(E({name:me,topic:me,full_since:B(bt),retention_s:B(T),keys_open:Se,keys:Ip(ct,128),end:rn(F,rn(yu,_b))}),({end:[r,e],...t})=>{let n=e?.[1],
s=n?.name[1];return{...t,seal:r,format:s?Xo:n?lt:e?Bp:Fr,closed:e?.[0]??null,losses:n?.losses??[],namings:[n?.name[0]??null,n?.topic??null],rules:n?{...n.rules,locked:s?.locked??!1}:xu,extensions:s?.extensions??
[]}},({seal:r,format:e,closed:t,losses:n,namings:[s,o],rules:i,extensions:a,...c})=>{let l=e>lt?{locked:i.locked,extensions:a}:void 0,f=e>Bp?{losses:n,name:[s,l],topic:o,rules:i}:void 0;return{...c,end:[
r,e>Fr?[t,f]:void 0]}}),Aa=E({name:me,naming:B(zo),created:bt,is_archived:Se,extensions:pu}),Vo=E({settings:v,roster:v,members:F,bans:v,invites:v}),Ys=1n<<56n,Zs={read(r){let e=Vo.read(r),t=e.members/
Ys;x(t<8n,"Malformed");let n=(o,i,a)=>{let c=t&o?i.read(r):a;return x(!(t&o)||c!==a,"Malformed"),c},s={channels:n(1n,v,ue),citation:n(2n,F,0n),extensions:n(4n,v,ue)};return{...e,members:e.members%Ys,...s}},
write(r,e){let{channels:t,citation:n,extensions:s}=e,o=(t===ue?0n:1n)|(n===0n?0n:2n)|(s===ue?0n:4n);Vo.write(r,{...e,members:e.members%Ys+o*Ys}),o&1n&&v.write(r,t),o&2n&&F.write(r,n),o&4n&&v.write(r,s)}},
Qs=de({Settings:{value:v},Roster:{root:v,members:F},Bans:{value:v},Invites:{value:v},Channels:{value:v},Citation:{value:F},Extensions:{value:v}});function eo(r){return de({Empty:{},Leaf:{key:_,value:r},
Branch:{},Pruned:{value:v}})}var to=E({version:mt,owner:_,server:_,salt:Qe}),ro=E({version:mt,group:v,previous:v,tenure:T,server:_}),Ma=E({order:ie(ro),key:_}),no=E({version:mt,group:v,previous:v,owner:_}),Bb=E({shared:T,records:ct,
owner:_,owner_key:_,has_standing_order:Se}),Nb=E({shared:T,records:ct}),Hb=E({left:M(v),carried:M(Nb),owner:_,owner_keys:M(_),keeps_standing_order:Se}),Jo=Dr(E({version:mt,group:v,after:v,server:_,rest:rn(
Bb,Hb)}),({rest:[r,e],...t})=>({...t,overrules:r,settles:e??null}),({overrules:r,settles:e,...t})=>({...t,rest:[r,e??void 0]})),bu=E({version:mt,group:v,previous:v,tenure:T,server:_,key:_,number:T,copied:T,
order:B(ie(Jo)),entrustment:B(Oe)}),Pb=de({StandingOrder:{value:Se},Standby:{value:B(_)},OwnerKey:{value:_}}),nn=E({version:mt,group:v,previous:v,change:Pb}),gt=de({Genesis:{charter:ie(to),key:_,signature:Oe},
Handoff:{succession:ie(Ma),release:Oe},Owner:{change:ie(no),witness:Oe},Loss:{value:bu,signature:Oe},Amendment:{amendment:ie(nn),consent:B(Oe),witness:Oe}}),Ce=E({server:_,addresses:M(me,8)}),Ra=E({hint:Ce,
serial:F,name:me,web:B(me)}),Hp=de({Card:{value:ie(Ra)},Hint:{value:Ce}}),$t=E({skipped:T,records:M(gt),card:B(ie(Ra))});var hr=E({recovery:_,appointment:Oe,number:T,key:_,signature:Oe}),Dp=de({First:{},Appointing:{value:wu},Certified:{value:hr}}),vu=de({First:{value:v},Group:{id:v,hints:M(Ce)},Handle:{value:me},Home:{value:Ce}}),
Ca=E({number:B(T),bytes:ct}),Ta=E({version:F,bytes:ct}),Fp=de({Unlisted:{},Restored:{value:T},Unknown:{},Unfollowed:{}}),ku=E({serial:F,home:B(Ce),signature:Oe}),Zo=E({base:_,recovery:_,namer:_}),Su=E(
{binding:Zo,home:B(Ce),signature:Oe}),[Pp,Up]=[B(Ta),B(Fp)],La=Dr(E({user:_,certificate:hr,notes:M(Ca),unused:M(v),end:de({Absent:{},Present:{markers:Ta},Extended:{markers:Pp,gap:Up,unused:B(Oe)},Resident:{
markers:Pp,gap:Up,residence:ku}})}),({user:r,certificate:e,notes:t,end:n})=>({user:r,certificate:e,notes:t,markers:"markers"in n?n.markers:null,gap:"gap"in n?n.gap:{kind:"Unlisted"},residence:"residen\
ce"in n?n.residence:null}),({markers:r,gap:e,residence:t,...n})=>({...n,unused:[],end:t?{kind:"Resident",markers:r,gap:e,residence:t}:{kind:"Extended",markers:r,gap:e,unused:null}})),Ia=E({home:_,vault:La}),
_a=E({home:_,over:v,vault:La}),jp=E({notes:M(Ca),gap:B(Fp)}),Ba=E({home:_,recovery:_}),Na=E({user:_,home:_,handle:me,place:F});var Ub=de({ReadOnly:{value:Se},SlowS:{value:T},NoCircles:{value:Se},Guarded:{value:Se},Heir:{value:B(_)},Closed:{value:Se},Locked:{value:Se}}),Db=de({Name:{value:me},Topic:{value:me},History:{value:cs},
RetentionS:{value:B(T)},KeysOpen:{value:Se},Key:{name:me,value:B(ct)},Rule:{value:Ub}}),Fb=de({Create:{name:me,history:cs},Rename:{channel:v,name:me},Archive:{channel:v,is_archived:Se}}),Mr=de({Message:{
content_type:me,body:ct},Create:{name:me,history:cs,profile:Sa},Join:{invite:_,proof:Oe,profile:Sa},Add:{user:_},Leave:{},Kick:{user:_},Ban:{user:_},Unban:{user:_},SetRole:{user:_,role:mu},SetProfile:{
value:Sa},Set:{value:Db},Invite:{key:_,terms:Np},Revoke:{key:_},Retract:{position:vt,salt_hash:v},Purge:{ranges:M(E({start:vt,end:vt}))},PassOwnership:{user:_,record:B(ie(no))},Removal:{user:_},Expire:{
before:vt,retention_s:T},Seal:{position:bt,previous:v,server:_},HandoffAborted:{server:_},Upgrade:{},Offer:{user:_},Accept:{},Decline:{},Close:{value:yu},Home:{home:_,contacts:M(Hp,4)},SetName:{value:me},
SetHome:{value:B(_)},Loss:{tenure:T,first_lost:vt,owner:B(E({user:_,is_admitted:Se}))},Certify:{user:_,certificate:hr},PauseInvite:{key:_,is_paused:Se},RateInvite:{key:_,per_minute:B(T)},Standby:{value:B(
Ce)},Missing:{ranges:M(E({start:vt,end:vt}))},CertifyAtHome:{user:_,certificate:hr},Channel:{value:Fb},BeginChannel:{value:cs},Rehome:{user:_,recovery:_,residence:ku}}),qp=E({turn:B(T),covers:M(B(gu),
2),signer:Dp}),Qo={turn:null,covers:[],signer:{kind:"First"}},Kp=E({version:mt,author:_,salt:Qe,deadline:T,content:Mr}),Eu={read(r){let e=Kp.read(r);return Object.assign(e,{annex:e.version<lt?Qo:qp.read(
r)})},write(r,e){Kp.write(r,e),e.version>=lt&&qp.write(r,e.annex)}},ls=Wo(Eu,E({signature:Oe})),Lt=E({stream:v,entry:ls}),jb=At("Message","Purge","State","Seal"),$p=de({Full:{time:T,entry:ls,changes:M(
Qs)},Withheld:{time:T,author:v,entry:v,purge:bt},Stripped:{time:T,entry:ls,changes:M(Qs),purge:bt},WithheldChanging:{time:T,author:v,entry:v,changes:M(Qs),purge:bt}}),Wp={read(r){let e=$p.read(r);return e.
kind!=="WithheldChanging"?e:(x(e.changes.length>0,"Malformed"),{...e,kind:"Withheld"})},write(r,e){let t=e.kind==="Withheld"&&e.changes?.length?e.changes:null;$p.write(r,e.kind==="Withheld"&&t?{...e,kind:"\
WithheldChanging",changes:t}:e)}},sn=E({stream:v,position:bt,previous:v,tree:v,tenure:T,time:T,class:jb,messages:F,state:v,author:v,entry:v}),Bn=E({stream:v,position:bt,id:v}),Gp=E({position:bt,previous:v,
peaks:M(v),roots:Zs,messages:F,tenure:T,time:T});var qb=r=>r/2**32|0,Kb=r=>r>>>0;function zp(r,e,t,n){let s=qb(t),o=Kb(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var ei=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){tn(e,"blockLen"),tn(t,"outputLen"),tn(n,"padOffset"),Ap(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=lu(this.buffer)}update(e){cu(this),fr(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let l=lu(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
cu(this),Mp(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),zp(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Ou(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Au=Ou(new Uint32Array(8),Math.sqrt,-1516613119);var Mu=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Vp=Ou(new Int32Array(64),Math.cbrt,-366505483),Ha=new Int32Array(new ArrayBuffer(64)),Ru=!1;function Jp(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var $b=new Int32Array(8);function Zp(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],l=r[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=p}f=((l+Vp[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],y=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[m]=g}f=((l+Vp[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=l+r[7]|0}function Wb(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=r[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),Zp(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Jp(i,a,o[a>>>2]);return i}function Gb(r,e,t,n){let s=!Ru,o=s?Ha:new Int32Array(16),i=s?$b:new Int32Array(8);s&&(Ru=!0);try{return Wb(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Ru=!1)}}function zb(r,e){let t=r.outputLen;return fu(r,119,(n,s)=>Gb(n,s,e,t))}var Tu=class extends ei{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Ha[n]=e.getInt32(t,!1);Zp(this.S,Ha)}roundClean(){for(let e=0;e<16;e++)Ha[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Lu=class extends Tu{constructor(){super(
32,Au)}};var Xp=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),l=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
f;do f=l,l=(t*f+c/(f*f))/n;while(l<f);r[i++]=Number(f/s),r[i++]=Number(f%s)}return r})(),Pa=new Uint32Array(16),Ua=new Uint32Array(16),Vb=new Int32Array(16),Cu=!1;function Qp(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,l=r[6]|0,f=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,p=r[11]|0,m=r[12]|0,g=r[13]|0,w=r[14]|0,y=r[15]|0;for(let S=0;S<80;S++){let I=S&15;if(S>=16){let O=e[I+1&15],H=t[I+1&
15],j=e[I+14&15],K=t[I+14&15],oe=O>>>1^H<<31^O>>>8^H<<24^O>>>7,fe=O<<31^H>>>1^O<<24^H>>>8^O<<25^H>>>7,ae=j>>>19^K<<13^j<<3^K>>>29^j>>>6,Ee=j<<13^K>>>19^j>>>29^K<<3^j<<26^K>>>6,Be=t[I+9&15]+t[I]+(fe>>>
0)+(Ee>>>0);e[I]=e[I+9&15]+e[I]+oe+ae+(Be/2**32|0),t[I]=Be}let L=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,R=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,$=(y>>>0)+Xp[2*S+1]+t[I]+((g^h&(p^g))>>>0)+(R>>>0),P=w+Xp[2*
S]+e[I]+(m^u&(d^m))+L,G=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,C=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,te=n&o^a&(n^o),Q=s&i^c&(s^i);w=m,y=g,m=d,g=p,d=u,p=h;let U=(f>>>0)+$;u=l+P+(U/2**32|0)|0,h=U|0,l=a,f=c,
a=o,c=i,o=n,i=s;let z=$+(C>>>0)+(Q>>>0);n=P+G+te+(z/2**32|0)|0,s=z|0}let k=(r[1]>>>0)+(s>>>0);r[0]+=n+(k/2**32|0),r[1]=k,k=(r[3]>>>0)+(i>>>0),r[2]+=o+(k/2**32|0),r[3]=k,k=(r[5]>>>0)+(c>>>0),r[4]+=a+(k/
2**32|0),r[5]=k,k=(r[7]>>>0)+(f>>>0),r[6]+=l+(k/2**32|0),r[7]=k,k=(r[9]>>>0)+(h>>>0),r[8]+=u+(k/2**32|0),r[9]=k,k=(r[11]>>>0)+(p>>>0),r[10]+=d+(k/2**32|0),r[11]=k,k=(r[13]>>>0)+(g>>>0),r[12]+=m+(k/2**
32|0),r[13]=k,k=(r[15]>>>0)+(y>>>0),r[14]+=w+(k/2**32|0),r[15]=k}function Yp(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-
8*s;return n}function Xb(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let l=0;l<a;l+=128){for(let f=0;f<16;f++)o[f]=Yp(r,e,l+f*8),i[f]=Yp(r,e,l+f*8+4);l+128===a&&(i[15]=e*8),Qp(s,o,i)}let c=new Uint8Array(
n);for(let l=0;l<n;l+=4)Jp(c,l,s[l>>>2]);return c}function Yb(r,e,t,n){let s=!Cu,o=s?Vb:new Int32Array(16),i=s?Pa:new Uint32Array(16),a=s?Ua:new Uint32Array(16);s&&(Cu=!0);try{return Xb(r,e,t,n,o,i,a)}finally{
ka(o,i,a),s&&(Cu=!1)}}function Jb(r,e){let t=r.outputLen;return fu(r,239,(n,s)=>Yb(n,s,e,t))}var Iu=class extends ei{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)Pa[n]=e.getUint32(t),Ua[n]=e.getUint32(t+4);Qp(this.S,Pa,Ua)}roundClean(){ka(Pa,Ua)}destroy(){
this.destroyed=!0,ka(this.buffer,this.S)}},_u=class extends Iu{constructor(){super(64,Mu)}};var Da=zb(uu(()=>new Lu,hu(1)),Au);var so=Jb(uu(()=>new _u,hu(3)),Mu);var ja=At("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase","Archived","Inherited","Locked"),
Zb={read(r){let e=ja.read(r);return e==="WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:T.read(r)}:e},write(r,e){ja.write(r,qr(e)),typeof e!="string"&&T.write(r,e.value)}};
function qr(r){return typeof r=="string"?r:r.kind}function qa(r){return Nu(r,"WrongTurn")}function Nu(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var Qb=E(
{circle:v,name:me,maker:_,expires:T}),ev=de({SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:T},TargetBehind:{value:T}}),tv=de({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:mt},
NoRoom:{},Clocks:{value:ev}}),Hu=de({Committed:{value:sn},Joined:{},Refused:{value:Zb},Handoff:{value:tv},Pages:{value:v},Offers:{value:M(Qb,256)},Homes:{homes:M(Ce,3),last:v},Attempt:{value:F},Seal:{
value:B(ls)},Among:{index:T,siblings:M(v,11)},Returns:{value:M(ce(v,F),2048)},Own:{value:M(ce(F,v),1024)},Current:{},Overloaded:{}}),Zt=E({group:v,tenure:T,time:T,request:B(v),heads:M(Bn,2048),verdicts:M(
Hu,258)}),Bu=E({opening:Gp,slots:ct,closing:M(v)}),Pu=E({positions:E({start:F,end:F}),subtrees:M(v,106),last:de({Id:{value:v},Header:{value:sn}}),changes:M(Qs,7)}),rv=E({span:Bu,skips:ct,purges:M(Bu)}),
fs=2048,ti=524288,em=E({header:sn,peaks:M(v),closing:M(v)}),nv=E({head:B(E({header:sn,peaks:M(v),roots:Zs})),settings:Oa,membership:M(eo(jr),ti),seal:B(Bu),known:B(em),page:B(rv),warrants:M(ls),below_floor:B(
E({commit:em,roots:Zs}))}),sv=de({Roster:{value:M(eo(jr),ti)},Bans:{value:M(eo(F),ti)},Invites:{value:M(eo(Ea),ti)},Channels:{value:M(eo(Aa),ti)}}),ov=de({Slots:{value:ct},Skip:{value:Pu}}),iv=E({what:At(
"Group","DeletedGroup","User","Key"),reason:me}),Uu=de({Bytes:{retry_after_s:T},Length:{bytes_max:T},Circles:{most:T},Registrations:{retry_after_s:T}}),av=de({Busy:{retry_after_ms:T},Unavailable:{},UnknownGroup:{},
NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:me},Stopped:{},Full:{},Blocked:{value:iv},OverQuota:{value:Uu},BadToken:{},Overtaken:{place:F},OlderCopy:{},HistoryLost:{}}),Ka=E({server:_,
nonce:Qe}),cv=E({tenure:T,time:T,signature:Oe}),lv=de({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:Ka},CutOff:{},Overloaded:{value:cv},Congested:{}}),$a=E({salt:Qe,bytes:ct}),Fa=ie(Zt),tm=de({Chain:{
value:$t},Verdicts:{value:Fa},Snapshot:{statement:Fa,streams:M(nv,fs)},Listing:{statement:Fa,header:sn,roots:Zs,through:v,rows:sv},Tail:{statement:Fa,steps:M(ov,16384),warrants:M(ls)},Renew:{},Done:{},
Problem:{value:av},Status:{value:lv},Offers:{},Attested:{value:ie(Ka)},Parcel:{value:$a},Vouch:Go,Branches:{chain:$t,rivals:M($t,4)},Vault:{value:La},Lag:{lag_s:B(T),witness:B(_),is_signed_ahead:Se},Markers:{
value:Ta}}),rm=E({header:sn,peaks:M(v),start:F,before:M(v),ids:M(v,4096),closing:M(v)});var Wa=E({user:_,home:_,group:v,known:T,tenure:T,last:B(v),hints:M(Ce),certificate:B(hr)}),Ga=E({user:_,home:_,handle:me,certificate:B(hr),place:F}),fv=de({Named:{},Rescue:{},Newest:{value:B(Ce)},Kept:{
rival_loss:T},RescueRiskingFork:{},RescueAhead:{}}),Va=E({group:v,tenure:T,record:B(v),nonce:Qe,entries:M(Lt),home:B(Ce),proof:B(Su),sealed:B(E({from:_,parcel:$a}))}),uv=de({From:{start:F,count:T},Before:{
end:F,count:T},MessagesFrom:{start:F,end:F,count:T},MessagesBefore:{start:F,end:F,count:T}}),Du=E({stream:v,known:B(F),window:uv}),nm=At("Full","Messages","Heads"),hv=At("Roster","Bans","Invites","Cha\
nnels"),dv=de({Open:{joins:M(Lt),wants:M(Du),tail:B(nm),home:B(Ce),channels:M(ce(v,nm)),proof:B(Su)},Read:{value:Du},List:{stream:v,map:hv,from:v,rows:T},HandOff:{order:ie(ro),target:Ce,attempt:B(F)},
Heads:{},Offers:{after:v},Homes:{},Seal:{stream:v,tenure:T,shown:B(ie(Zt))},Own:{stream:v,from:F},Members:{want:Du,users:M(_)},Check:{held:v,channels:M(v)}}),oo=E({group:v,tenure:T,record:B(v),user:_,
via:B(_),nonce:Qe,expires:T,operation:dv,certificate:B(hr)}),pv=de({Submit:{value:Va},Ask:{ask:ie(oo),secret:Qe}}),za=E({server:_,group:v,chain:$t}),mv=E({heads:M(Bn),homes:M(Ce),statements:M(ie(Zt))}),
Fu=E({server:_,group:v,records:M(gt),attempt:F,terms:B(mv)}),ju=E({server:_,group:v,tenure:T,parcel:B($a),member:B(_)}),sm=E({certificate:hr,signature:Oe}),om=de({Chain:{group:v,known:T,last:B(v)},Lookup:{
value:ie(Wa)},Submit:{value:Va},Ask:{value:ie(oo)},Register:{value:ie(Ga)},Found:{value:ie(to)},Witness:{group:v,chain:$t,statement:B(ie(Zt))},ViaHome:{lookup:ie(Wa),request:pv,time_left_ms:T,chain:B(
$t)},Attest:{value:Qe},Reached:{value:ie(Ka)},Endorse:{value:ie(za)},Mandate:{value:ie(Fu)},Deliver:{value:ie(ju)},Tell:Go,Vouch:Go,Compare:{group:v,chain:B($t)},Reopen:{chain:$t,order:ie(Jo),cosignature:B(
sm),choice:fv},Amend:{value:ie(nn)},Deposit:{value:ie(Ia)},Recall:{value:ie(Ba)},Unregister:{value:ie(Na)},Appoint:{amendment:ie(nn),hint:Ce},Lag:{word:ie(za),cosignature:B(sm),clock:T},RegisterWithToken:{
registration:ie(Ga),token:me},Relist:{value:ie(_a)},DismissRiskingFork:{value:ie(nn)}});var us=ie(Zt),qu=E({salt:Qe,signatures:M(Oe)}),Nn=de({Fork:{group:v,records:M(gt),first:us,second:us},BeyondSeal:{group:v,records:M(gt),statement:us,seal:Lt},Branches:{group:v,records:M(gt),first:gt,second:gt},
OtherPast:{group:v,records:M(gt),first:us,second:us,past:rm},Rollback:{group:v,records:M(gt),first:us,second:us,ask:oo,precedents:qu}});var Xa=1,Ya=16,im=E({witness:_,time:T,root:v}),gv=E({witness:_,time:T,record:v,path:M(v,18),signature:Oe}),am=E({witnesses:M(_,Ya),held:B(ce(T,F))}),cm=E({vouches:M(gv,Ya),chain:B($t)});var io=globalThis.process?.getBuiltinModule?.("node:crypto");var ri=new $o;function Z(r,e){return t=>(ri.clear(),ri.number(1,r),e.write(ri,t),io?.hash?.("sha256",ri.finish())??ze(Da(ri.finish())))}var ni=ce(v,v),b={entry:Z(1,Wo(E({group:v,stream:v}),Eu)),signedEntry:Z(
2,ce(v,Oe)),salt:Z(3,Qe),author:Z(4,ni),commit:Z(5,sn),treeNode:Z(6,ni),treeRoot:Z(7,ni),mapPath:Z(8,_),mapLeaf:r=>Z(9,ce(_,r)),mapBranch:Z(10,ni),settings:Z(11,Oa),state:bv,circle:Z(13,v),admission:Z(
14,E({group:v,stream:v,user:_})),record:Z(15,gt),charter:Z(16,to),founding:Z(17,ce(ie(to),_)),order:Z(18,ro),succession:Z(19,Ma),release:Z(20,ie(Ma)),ownerChange:Z(21,no),card:Z(22,Ra),statement:vv,flatStatement:Z(
23,Zt),ask:Z(24,oo),submit:Z(25,Va),parcelKey:Z(31,E({use:me,shared:v,receiver:_,salt:Qe})),lookup:Z(26,Wa),registration:Z(27,Ga),link:Z(28,ct),witness:Z(30,ie(no)),nonce:Z(32,Qe),pages:Z(33,M(B(E({start:F,
count:F,withheld:M(ce(F,F)),skipped:M(ce(F,F))})))),endorsement:Z(35,za),mandate:Z(36,Fu),delivery:Z(37,ju),head:Z(80,Bn),heads:Z(81,E({group:v,tenure:T,time:T,request:B(v),root:v,verdicts:M(Hu)})),text:Z(
82,ce(Qe,me)),heldHeads:Z(84,M(v)),precedents:Z(85,qu),appointment:Z(90,ce(_,_)),certificate:Z(91,E({user:_,number:T,key:_})),recoverySeed:Z(92,Qe),signingSeed:Z(93,ce(Qe,T)),sealingKey:Z(94,v),deposit:Z(
95,Ia),recall:Z(96,Ba),relisting:Z(98,_a),vaultList:Z(99,jp),residence:Z(100,E({user:_,serial:F,home:B(Ce)})),binding:Z(101,Zo),homeProof:Z(102,ce(B(Ce),v)),namerSeed:Z(103,Qe),boundSeed:Z(93,ce(ce(Qe,
T),Se)),unregistration:Z(97,Na),vouch:Z(50,im),vouchLeaf:Z(51,v),vouchNode:Z(52,ni),lossOrder:Z(60,Jo),loss:Z(61,bu),amendment:Z(62,nn),consent:Z(63,ie(nn)),entrustment:Z(65,ro),amendmentWitness:Z(64,
ce(ie(nn),B(Oe)))},wv=Z(12,Vo),yv=Z(12,Wo(Vo,E({channels:v,citation:F}))),xv=Z(12,E({inner:v,members:F,extensions:v}));function bv(r){let e=r.channels===ue&&r.citation===0n?wv(r):yv(r);return r.extensions===
ue?e:xv({...r,inner:e})}function Ku(r){let e=[r.map(b.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[b.treeNode([n,o[s+1]??ue])]);return e}function vv(r){let{heads:e,verdicts:t}=r,
[n,s]=[e[0],t.at(-1)];if(e.length>1)return b.heads({...r,root:Ku(e).at(-1)?.[0]??ue});if(!n||s?.kind!=="Among")return b.flatStatement(r);let o=(i,a,c)=>b.treeNode(s.index>>>c&1?[a,i]:[i,a]);return b.heads(
{...r,root:s.siblings.reduce(o,b.head(n)),verdicts:t.slice(0,-1)})}function Za(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var dt=(r,e,t)=>fr(r,e,t),ao=tn;function Hn(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var lm=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function $e(r,e){let t=r;if(lm(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(lm(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function hs(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var um=ze,$u=(...r)=>Ot(...r),hm=r=>Te(r),si=ba,oi=r=>Xs(r),Ja=BigInt(0),fm=BigInt(1),kv=r=>r?`"${r}" `:
"";function dr(r,e=""){if(typeof r!="boolean")throw new TypeError(kv(e)+"expected boolean, got type="+typeof r);return r}function Sv(r){if(typeof r=="bigint"){if(!Pn(r))throw new RangeError("positive \
bigint expected, got "+r)}else ao(r);return r}function ii(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function dm(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?Ja:BigInt("0x"+r)}function Qa(r){return dm(ze(r))}function Rr(r){return dm(ze(Cr(fr(r)).reverse()))}
function Wu(r,e){if(tn(e),e===0)throw new Error("zero output length is invalid");r=Sv(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return Te(n.padStart(t,"0"))}
function Un(r,e){return Wu(r,e).reverse()}function Cr(r){return Uint8Array.from(dt(r))}function Pn(r){return typeof r=="bigint"&&Ja<=r}function Gu(r,e,t){return Pn(r)&&Pn(e)&&Pn(t)&&e<=r&&r<t}function ds(r,e,t,n){if(!Gu(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function zu(r){if(r<Ja)throw new Error("expected non-negative bigint, got "+r);return r===Ja?0:r.toString(2).length}var pm=r=>(ao(r,"n"),(fm<<BigInt(r))-fm);function pr(r,e={},t={},n="object"){Hn(r,n),Hn(e,"fields"),Hn(t,"optFields");function s(i,a,c){let l=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,f;if(!c&&a==="function")f=r[i];else try{f=
$e(r,i)}catch{throw new TypeError(`${l} is invalid: expected own property`)}if(c&&f===void 0)return;let u=typeof f;if(u!==a||f===null)throw new TypeError(`${l} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,l])=>s(c,l,a));o(e,!1),o(t,!0)}var kt=BigInt(0),et=BigInt(1),ps=BigInt(2),wm=BigInt(3),Vu=BigInt(4),ym=BigInt(5),Ev=BigInt(7),xm=BigInt(8),Ov=BigInt(9),Av=BigInt(15),bm=BigInt(16),Mv=BigInt("0x10000000000000000");function Ye(r,e){if(e<=
kt)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=kt?t:e+t}function Rv(r,e,t){if(t<=et)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<kt)throw new Error("invalid exponent, negatives unsupported");if(e===kt)return et;if(e===et)return r;let n=r%t;if(n<kt&&(n+=t),e<Mv){let a=et;for(;e>
kt;)e&et&&(a=a*n%t),n=n*n%t,e>>=et;return a}let s=[];for(;e>kt;)s.push(Number(e&Av)),e>>=Vu;let o=new Array(16);o[0]=et,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function mr(r,e,t){if(t<=et)throw new Error("pow2: expected modulus > 1, got "+t);if(e<kt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >kt;)n*=n,n%=t;return n}function mm(r,e){if(r===kt)throw new Error("invert: expected non-zero number");if(e<=et)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ye(r,e),n=e,s=kt,o=et;for(;t!==kt;){let a=n/t,c=n-t*a,l=s-o*a;n=t,t=c,s=o,o=l}if(n!==et)throw new Error("invert: does not exist");return Ye(s,e)}function Xu(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function Yu(r,e){if((r&et)===kt)throw new Error(e+": expected odd modulus, got "+r)}function vm(r,e){let t=r,
n=(t.ORDER+et)/Vu,s=t.pow(e,n);return Xu(t,s,e),s}function Cv(r,e){let t=r,n=(t.ORDER-ym)/xm,s=t.mul(e,ps),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,ps),o),c=t.mul(i,t.sub(a,t.ONE));return Xu(t,c,e),c}
function Tv(r){let e=rc(r),t=km(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+Ev)/bm;return((a,c)=>{let l=a,f=l.pow(c,i),u=l.mul(f,n),h=l.mul(f,s),d=l.mul(f,o),p=l.eql(l.sqr(u),c),m=l.eql(l.sqr(
h),c);f=l.cmov(f,u,p),u=l.cmov(d,h,m);let g=l.eql(l.sqr(u),c),w=l.cmov(f,u,g);return Xu(l,w,c),w})}function km(r){if(r<wm)throw new Error("sqrt is not defined for small field");Yu(r,"tonelliShanks");let e=r-
et,t=0;for(;e%ps===kt;)e/=ps,t++;let n=ps,s=rc(r);for(;ai(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return vm;let o=s.pow(n,e),i=(e+et)/ps;return function(c,l){
let f=c;if(f.is0(l))return l;if(ai(f,l)!==1)throw new Error("Cannot find square root");let u=t,h=f.mul(f.ONE,o),d=f.pow(l,e),p=f.pow(l,i);for(;!f.eql(d,f.ONE);){if(f.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=f.sqr(d);for(;!f.eql(g,f.ONE);)if(m++,g=f.sqr(g),m===u)throw new Error("Cannot find square root");let w=et<<BigInt(u-m-1),y=f.pow(h,w);u=m,h=f.sqr(y),d=
f.mul(d,h),p=f.mul(p,y)}return p}}function Lv(r){return Yu(r,"Fp.sqrt"),r%Vu===wm?vm:r%xm===ym?Cv:r%bm===Ov?Tv(r):km(r)}var Sm=(r,e)=>(Ye(r,e)&et)===et,Iv=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function co(r){if(Hn(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);ii(r.BYTES,"BYTES"),ii(r.BITS,"BITS");for(let e of Iv)hs(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=et)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function tc(r,e,t=!1){co(r),Za(e,"nums"),dr(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,l)=>n.is0(c)?a:(s[l]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,l)=>n.is0(c)?a:(s[l]=n.mul(a,s[l]),n.mul(a,c)),i),s}function ai(r,e){co(r);let t=r;Yu(t.ORDER,"FpLegendre");let n=(t.ORDER-et)/ps,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function _v(r,e){if(e!==void 0&&ao(e),r<=kt)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=zu(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var gm=new WeakMap,
ec=class{ORDER;BITS;BYTES;isLE;ZERO=kt;ONE=et;_lengths;_mod;constructor(e,t={}){if(e<=et)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,pr(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=$e(t,"BITS"),o=$e(t,"sqrt"),i=$e(t,"isLE"),a=$e(t,"allowedLengths"),c=$e(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:l,
nByteLength:f}=_v(e,n);if(f>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=l,this.BYTES=f,Object.freeze(this)}create(e){return Ye(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return kt<=e&&e<this.ORDER}is0(e){return e===kt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&et)===et}neg(e){return Ye(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ye(e*e,this.ORDER)}add(e,t){return Ye(e+t,this.ORDER)}sub(e,t){return Ye(e-t,this.ORDER)}mul(e,t){return Ye(e*t,this.
ORDER)}pow(e,t){return Rv(e,t,this.ORDER)}div(e,t){return Ye(e*mm(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return mm(e,this.ORDER)}sqrt(e){
let t=gm.get(this);return t||gm.set(this,t=Lv(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Un(e,this.BYTES):Wu(e,this.BYTES)}fromBytes(e,t=!1){dt(e),dr(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let l=new Uint8Array(s);l.set(e,o?0:l.length-
e.length),e=l}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Rr(e):Qa(e);if(a&&(c=Ye(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return tc(this,e,!0)}cmov(e,t,n){return dr(n,"condition"),n?t:e}};function rc(r,e={}){return Object.freeze(ec.prototype),new ec(r,e)}var Qu=BigInt(0),ci=BigInt(1),Bv=BigInt(4),Ju=16,Em=128,Nv=5,Om=2**31;function li(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);hs(e.fromAffine,
"Point.fromAffine"),hs(e.fromBytes,"Point.fromBytes"),hs(e.fromHex,"Point.fromHex"),Hn(e.BASE,"Point.BASE"),Hn(e.ZERO,"Point.ZERO"),co(e.Fp),co(e.Fn)}function Mm(r,e){li(r),Rm(e,r);let t=tc(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function Hv(r,e,t=1){if(ao(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function Pv(r,e){
let t=r*(4*e+128);if(t>Om)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Om/2**20+" MiB")}function Uv(r,e){if(r!==void 0){hs(r,"randomBytes");try{let t=r(
e);if(!si(t)||t.length!==e)return}catch{return}return r}}function Rm(r,e){Za(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function Dv(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):Pn(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var Cm=new WeakMap;function Zu(r){return Cm.
get(r)||1}function Fv(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function jv(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>Qu;){let i=0;r&ci&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=ci}return o}function qv(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let l=Number(r&o);r>>=i,l>s&&(l-=n,r+=ci),a.push(l)}if(r!==Qu)throw new Error(
"invalid wnaf");return a}function Kv(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var nc=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){li(e),this.randomBytes=Uv(t,Ju),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let l=a;for(let f=0;f<o;f++)i.push(l),l=l.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=qv(t,n,s),c=this.ZERO,l=this.BASE;for(let f=0;f<s;f++){let u=a[f],h=f*i,d=Math.abs(u)-1,p=o[h];
for(let g=1;g<i;g++)p=g===d?o[h+g]:p;let m=p.negate();u===0?l=l.add(o[h]):c=c.add(u<0?m:p)}return{p:c,f:l}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===
n);return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!Gu(t,ci,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=Zu(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Em,o=this.randomBytes(Ju);if(!si(o)||o.length!==Ju)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Qa(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=Nv,o=1<<s,i=pm(s),a=new Array(o);a[0]=this.ZERO;for(let f=1;f<o;f++)
a[f]=a[f-1].add(e);let c=Math.ceil(n/s),l=this.ZERO;for(let f=c-1;f>=0;f--){if(f!==c-1)for(let d=0;d<s;d++)l=l.double();let u=Number(t>>BigInt(f*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;l=l.add(
h)}return{p:l,f:l}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===ci?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!Pn(t))throw new Error("invalid scalar");
let s=Zu(e);if(s===1||t>=this.Point.Fn.ORDER)return $v(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),Hv(t,
this.bits);let n=Math.ceil((this.bits+Em)/t)+1;Pv(n*2**(t-1),this.Point.Fp.BYTES),Cm.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Zu(e)!==1}};function $v(r,e,t,n=!1){if(li(r),Rm(e,r),
dr(n,"allowOversized"),Dv(t,r.Fn,n?r.Fn.ORDER**Bv:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>Fv(i,4)),o=t.map(i=>jv(i,4));return Kv(
r.ZERO,s,o)}function Am(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return co(e),e}else return rc(r,{isLE:t})}function Tm(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);pr(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let l=$e(e,c);l!==void 0&&(o[c]=l)}for(let c of["p","n","h"]){let l=o[c];if(!(Pn(l)&&l!==Qu))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Am(o.p,$e(t,"Fp"),n),a=Am(o.n,$e(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function sc(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var oc=BigInt(0),fi=BigInt(1),ic=BigInt(2),Wv=BigInt(4),Lm=BigInt(8);function Gv(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function Im(r,e={}){
pr(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Tm("edwards",r,t,$e(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(ai(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(ai(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");pr(t,{},{uvRatio:"function",randomBytes:"function"});let c=$e(t,"r\
andomBytes")??oi,l=$e(t,"uvRatio"),f=ic<<BigInt(s.BYTES*8)-fi;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=f>>fi)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(k){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(k)}let h=l===void 0?(k,S)=>{try{return{isValid:!0,value:s.sqrt(s.div(k,S))}}catch{
return{isValid:!1,value:oc}}}:l;if(!Gv(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?k=>s.neg(k):s.eql(i.a,s.ONE)?k=>k:k=>s.mul(i.a,k);function p(k,S,I=!1){
let L=I?fi:oc;return ds("coordinate "+k,S,L,s.ORDER),S}function m(k){if(!(k instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(S,I,L,R){this.X=p("x",S),this.Y=p("y",I),this.Z=p("z",L,!0),this.T=p("t",R),Object.freeze(this)}static CURVE(){return i}static fromAffine(S){
if(S instanceof g)throw new Error("extended point not allowed");let{x:I,y:L}=S||{};return p("x",I),p("y",L),new g(I,L,s.ONE,s.mul(I,L))}static fromBytes(S,I=!1){let L=s.BYTES,{a:R,d:$}=i;S=Cr(dt(S,L,"\
point")),dr(I,"zip215");let P=Cr(S),G=S[L-1];P[L-1]=G&-129;let C=Rr(P),te=I?f:s.ORDER;ds("point.y",C,oc,te);let Q=s.sqr(C),U=s.sub(Q,s.ONE),z=s.sub(s.mulN($,Q),R),{isValid:O,value:H}=h(U,z);if(!O)throw new RangeError(
"bad point: invalid y coordinate");let j=u(H),K=(G&128)!==0;if(!I&&s.is0(H)&&K)throw new RangeError("bad point: x=0 and x_0=1");return K!==j&&(H=s.neg(H)),g.fromAffine({x:H,y:I?s.create(C):C})}static fromHex(S,I=!1){
return g.fromBytes(hm(S),I)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(S=6,I=!0){return dr(I,"isLazy"),y.setWindowSize(this,S),I||this.multiply(ic),this}assertValidity(){
let S=this,{a:I,d:L}=i;if(S.is0())throw new RangeError("bad point: ZERO");let{X:R,Y:$,Z:P,T:G}=S,C=s.sqr(R),te=s.sqr($),Q=s.sqr(P),U=s.sqr(Q),z=s.mul(C,I),O=s.mul(s.add(z,te),Q),H=s.add(U,s.mul(L,s.mul(
C,te)));if(!s.eql(O,H))throw new RangeError("bad point: equation left != right (1)");let j=s.mul(R,$),K=s.mul(P,G);if(!s.eql(j,K))throw new RangeError("bad point: equation left != right (2)")}equals(S){
m(S);let{X:I,Y:L,Z:R}=this,{X:$,Y:P,Z:G}=S,C=s.mul(I,G),te=s.mul($,R),Q=s.mul(L,G),U=s.mul(P,R);return s.eql(C,te)&&s.eql(Q,U)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.
Y,this.Z,s.neg(this.T))}double(){let{X:S,Y:I,Z:L}=this,R=s.sqr(S),$=s.sqr(I),P=s.mul(s.sqr(L),ic),G=d(R),C=s.addN(S,I),te=s.sub(s.subN(s.sqr(C),R),$),Q=s.addN(G,$),U=s.subN(Q,P),z=s.subN(G,$),O=s.mul(
te,U),H=s.mul(Q,z),j=s.mul(te,z),K=s.mul(U,Q);return new g(O,H,K,j)}add(S){m(S);let{d:I}=i,{X:L,Y:R,Z:$,T:P}=this,{X:G,Y:C,Z:te,T:Q}=S,U=s.mul(L,G),z=s.mul(R,C),O=s.mul(s.mulN(P,I),Q),H=s.mul($,te),j=s.
sub(s.subN(s.mulN(s.addN(L,R),s.addN(G,C)),U),z),K=s.subN(H,O),oe=s.addN(H,O),fe=s.sub(z,d(U)),ae=s.mul(j,K),Ee=s.mul(oe,fe),Be=s.mul(j,fe),st=s.mul(K,oe);return new g(ae,Ee,st,Be)}subtract(S){return m(
S),this.add(S.negate())}multiply(S){if(!o.isValidNot0(S))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:I,f:L}=y.mulSecret(this,S,a,w);return w([I,L])[0]}multiplyUnsafe(S){if(!o.
isValid(S))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return S===oc?g.ZERO:this.is0()||S===fi?this:y.mulUnsafe(this,S,w)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(S){let I=this,L=S;if(L!=null&&typeof L!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof L);let{X:R,Y:$,Z:P}=I,G=I.is0();L==null&&
(L=G?s.create(Lm):s.inv(P));let C=s.mul(R,L),te=s.mul($,L),Q=s.mul(P,L);if(G)return{x:s.ZERO,y:s.ONE};if(!s.eql(Q,s.ONE))throw new Error("invZ was invalid");return{x:C,y:te}}clearCofactor(){return a===
fi?this:a===ic?this.double():a===Wv?this.double().double():a===Lm?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:S,y:I}=this.toAffine(),L=s.toBytes(I);return L[L.length-1]|=u(S)?
128:0,L}toHex(){return um(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let w=k=>Mm(g,k),y=new nc(g,c);return y.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),
Object.freeze(g),g}function _m(r,e,t={}){if(li(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;pr(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=$e(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let l=n.outputLen,f=2*a.BYTES;if(l!==void 0&&(ii(l,"hash.outputLen"),l!==f))throw new Error(`hash.outputLen must be ${f}, got ${l}`);let u=$e(s,"randomBytes")??oi,h=$e(s,"toMontgomery"),
d=$e(s,"toMontgomerySecret"),p=$e(s,"adjustScalarBytes"),m=p===void 0?O=>O:p,g=$e(s,"domain"),w=g===void 0?(O,H,j)=>{if(dr(j,"phflag"),H.length||j)throw new Error("Contexts/pre-hash are not supported");
return O}:g;function y(O){return c.create(Rr(O))}function k(O){let H=C.secretKey;dt(O,C.secretKey,"secretKey");let j=dt(n(O),2*H,"hashedSecretKey"),K=m(j.slice(0,H)),oe=j.slice(H,2*H),fe=y(K);return{head:K,
prefix:oe,scalar:fe}}function S(O){let{head:H,prefix:j,scalar:K}=k(O),oe=i.multiply(K),fe=oe.toBytes();return{head:H,prefix:j,scalar:K,point:oe,pointBytes:fe}}function I(O){return S(O).pointBytes}function L(O=Uint8Array.
of(),...H){let j=$u(...H);return y(n(w(j,dt(O,void 0,"context"),!!o)))}function R(O,H,j={}){pr(j,{},{},"options"),O=Cr(dt(O,void 0,"message"));let K=$e(j,"context");K!==void 0&&(K=Cr(dt(K,void 0,"cont\
ext"))),o&&(O=o(O));let{prefix:oe,scalar:fe,pointBytes:ae}=S(H),Ee=L(K,oe,O),Be=i.multiply(Ee).toBytes(),st=L(K,Be,ae,O),Ke=c.create(Ee+st*fe);if(!c.isValid(Ke))throw new Error("sign failed: invalid s");
let Ze=$u(Be,c.toBytes(Ke));return dt(Ze,C.signature,"result")}let $={zip215:$e(s,"zip215")};function P(O,H,j,K=$){pr(K);let oe=$e(K,"context"),fe=$e(K,"zip215"),ae=fe===void 0?!!$.zip215:fe,Ee=C.signature;
O=Cr(dt(O,Ee,"signature")),H=dt(H,void 0,"message"),j=Cr(dt(j,C.publicKey,"publicKey")),ae!==void 0&&dr(ae,"zip215"),w(Uint8Array.of(),oe===void 0?Uint8Array.of():dt(oe,void 0,"context"),!!o),o&&(H=o(
H));let Be=Ee/2,st=O.subarray(0,Be),Ke=Rr(O.subarray(Be,Ee)),Ze,Ge,at;try{Ze=r.fromBytes(j,ae),Ge=r.fromBytes(st,ae),at=i.multiplyUnsafe(Ke)}catch{return!1}if(!ae&&Ze.isSmallOrder())return!1;let Pt=L(
oe,st,j,H);return Ge.add(Ze.multiplyUnsafe(Pt)).subtract(at).clearCofactor().is0()}let G=a.BYTES,C={secretKey:G,publicKey:G,signature:2*G,seed:G};function te(O){return O=O===void 0?u(C.seed):O,dt(O,C.
seed,"seed")}function Q(O){return si(O)&&O.length===C.secretKey}function U(O,H){H!==void 0&&dr(H,"zip215");try{return!!r.fromBytes(O,H===void 0?$.zip215:H)}catch{return!1}}let z={getExtendedPublicKey:S,
randomSecretKey:te,isValidSecretKey:Q,isValidPublicKey:U,toMontgomery(O){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(O))},toMontgomerySecret(O){
if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(O)}};return Object.freeze(C),Object.freeze(z),Object.freeze({keygen:sc(te,I),getPublicKey:I,sign:R,verify:P,
utils:z,Point:r,lengths:C})}var ms=BigInt(0),gr=BigInt(1),ac=BigInt(2);function Bm(r,e){return r+e-(e>>gr<<gr)}function zv(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function Vv(r){pr(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:$e(e,"randomBytes"),scalarMultBase:$e(e,"scalarMultBase")})}function Nm(r){let e=Vv(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let l=i===void 0?oi:i,f=c?255:448,u=zv(t),h=c?32:56,d=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?ac**
BigInt(254):ac**BigInt(447),g=c?BigInt(8)*(ac**BigInt(251)-gr):BigInt(4)*(ac**BigInt(445)-gr),w=m+g+gr,y=O=>Ye(O,t),k=S(d);function S(O){return Un(y(O),h)}function I(O){let H=Cr(dt(O,h,"uCoordinate"));
return c&&(H[31]&=127),y(Rr(H))}function L(O){return Rr(s(Cr(dt(O,h,"scalar"))))}let R=new Set(c?[ms,gr,t-gr,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[ms,gr,t-gr]);function $(O,H){let j=I(H);if(R.has(j))throw new Error("invalid private or public key received");let K=te(
j,L(O));if(K===ms)throw new Error("invalid private or public key received");return S(K)}function P(O){if(a===void 0)return $(O,k);let H=L(O);ds("scalar",H,m,w);let j=y(a(H));if(j===ms)throw new Error(
"invalid private or public key received");return S(j)}let G=P,C=$;function te(O,H){ds("u",O,ms,t),ds("scalar",H,m,w);let j=H,K=t+O,oe=gr,fe=ms,ae=O,Ee=gr,Be=j^j>>gr;for(let Ze=BigInt(f-1);Ze>=ms;Ze--){
let Ge=Bm(t,Be>>Ze);({x_2:oe,x_3:ae}=u(Ge,oe,ae)),{x_2:fe,x_3:Ee}=u(Ge,fe,Ee);let at=oe+fe,Pt=y(at*at),Et=oe-fe,Ln=y(Et*Et),is=Pt-Ln,qs=ae+Ee,Ks=ae-Ee,$s=y(Ks*at),Ws=y(qs*Et),Gs=$s+Ws,zs=$s-Ws;ae=y(Gs*
Gs),Ee=y(K*y(zs*zs)),oe=y(Pt*Ln),fe=y(is*(Pt+y(p*is)))}let st=Bm(t,j);({x_2:oe,x_3:ae}=u(st,oe,ae)),{x_2:fe,x_3:Ee}=u(st,fe,Ee);let Ke=o(fe);return y(oe*Ke)}let Q={secretKey:h,publicKey:h,seed:h},U=O=>(O=
O===void 0?l(h):O,dt(O,Q.seed,"seed"),O),z={randomSecretKey:U};return Object.freeze(Q),Object.freeze(z),Object.freeze({keygen:sc(U,G),getSharedSecret:C,getPublicKey:G,scalarMult:$,scalarMultBase:P,utils:z,
GuBytes:k.slice(),lengths:Q})}var Hm=BigInt(0),eh=BigInt(1),Pm=BigInt(2),Xv=BigInt(3),Yv=BigInt(5),Jv=BigInt(8),cc=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Zv={p:cc,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Jv,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Fm(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=cc,a=r*r%o*r%o,c=mr(a,Pm,o)*a%o,l=mr(c,eh,o)*r%o,f=mr(l,Yv,o)*l%o,u=mr(f,e,o)*f%o,h=mr(u,t,o)*u%o,d=mr(h,n,o)*h%o,p=mr(d,s,o)*d%o,m=mr(p,s,o)*d%o,g=mr(m,e,
o)*f%o;return{pow_p_5_8:mr(g,Pm,o)*r%o,b2:a}}function th(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var Um=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Qv(r,e){
let t=cc,n=Ye(e*e*e,t),s=Ye(n*n*e,t),o=Fm(r*s).pow_p_5_8,i=Ye(r*n*o,t),a=Ye(e*i*i,t),c=i,l=Ye(i*Um,t),f=a===r,u=a===Ye(-r,t),h=a===Ye(-r*Um,t);return f&&(i=c),(u||h)&&(i=l),Sm(i,t)&&(i=Ye(-i,t)),{isValid:f||
u,value:i}}var ui=Im(Zv,{uvRatio:Qv}),Dm=ui.Fp;function ek(r){let{y:e}=r;return Dm.toBytes(Dm.div(eh+e,eh-e))}function tk(r){let e=ui.Fp.BYTES;return fr(r,e),th(so(r.subarray(0,e))).slice(0,e)}function rk(r){return _m(ui,so,Object.assign({adjustScalarBytes:th,toMontgomery:ek,toMontgomerySecret:tk,zip215:!0},r))}var on=rk({});var jm=(()=>{let r=cc,e=t=>{let{pow_p_5_8:n,b2:s}=Fm(t);return Ye(mr(n,Xv,r)*s,r)};return Nm({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:th,scalarMultBase:t=>{let n=Ye(t,ui.Fn.ORDER);if(n===Hm)return Hm;
let s=ui.BASE.multiply(n);return Ye((s.Z+s.Y)*e(Ye(s.Z-s.Y,r)),r)}})})();var qm=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var{Point:Km}=on,{BASE:lc,Fn:rh}=Km,nk=`ec${"ff".repeat(30)}7f`,lo=r=>rh.create(Rr(r));function nh(r){return lc.multiply(lo(Te(r))).add(Km.fromHex(nk)).toHex()}function $m(r,e,t){let n=lo(Te(r));for(let s=lc.
multiply(n);;s=s.add(lc),n+=1n){let o={base:s.toHex(),recovery:e,namer:t},i=ze(Un(rh.create(n+lo(Te(b.binding(o)))),32));if(nh(i)[61]==="0")return{binding:o,scalar:i}}}function Wm(r,e,t){for(let n=0;;n++){
let s=lo(so(Ot(r,Te(e),Un(n,4),t))),o=lc.multiply(s).toBytes(),i=lo(so(Ot(o,Te(e),t)));if(i%2n===0n)return Ot(o,Un(rh.create(s+i*lo(r)),32))}}var sk=Ur("guildhall\0"),an="bound:",ok=Te("302e020100300506032b657004220420");function Gm(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var ik=new Set([...qm,`ed${"f\
f".repeat(31)}`,`ee${"ff".repeat(31)}`].map(Gm));function zm(r){return ik.has(Gm(r))}function sh(r){return Ot(sk,Te(r))}function Qt(r){return ze(Xs(r))}var wt=class{#e;#t;#r;public;constructor(e=Qt(32)){
if(this.#r=e.includes(an),this.#e=fr(Te(e.replace(an,"").trim()),32),this.#r){this.public=nh(ze(this.#e));return}let t=Ot(ok,this.#e);this.#t=io?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.
export({format:"jwk"}).x;this.public=ze(n?Buffer.from(n,"base64url"):on.getPublicKey(this.#e))}exportSeed(){return(this.#r?an:"")+ze(this.#e)}sign(e){let t=sh(e);return this.#r?ze(Wm(this.#e,this.public,
t)):ze((this.#t&&io?.sign(null,t,this.#t))??on.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function It(r,e,t){if(zm(r))return!1;let[n,s,o]=[Te(r),sh(e),Te(t)];try{let i=()=>({
kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return io?.verify(null,s,{key:i(),format:"jwk"},o)?!0:on.verify(o,s,n,{zip215:!0})}catch{return!1}}async function fc(r){let e=new Map,t=async([
s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Te(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!zm(s)&&a.verify("Ed25519",c,Te(i),sh(o))},n=await Promise.all(
r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||It(...s))}function _t(r,e,{value:t,signature:n}){return It(r,e(t),n)}var A={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,entries:256,offers:256,channels:1e3,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,leftOrders:1024,
handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};
function ot(r,e){return r.length<=e&&Ur(r).length<=e}function fo(r,e=Js){let t=e===Fr?A.format1BodyBytes:A.bodyBytes;switch(r.kind){case"Message":return ot(r.content_type,A.labelBytes)&&r.body.length<=
t;case"Create":return ot(r.name,A.streamNameBytes)&&ot(r.profile.name,A.labelBytes);case"Join":return ot(r.profile.name,A.labelBytes);case"SetProfile":return ot(r.value.name,A.labelBytes);case"SetName":
return ot(r.value,A.labelBytes);case"Set":return ak(r.value);case"Channel":return r.value.kind==="Archive"||ot(r.value.name,A.streamNameBytes);case"Purge":return r.ranges.length<=A.purgeRanges;case"Mi\
ssing":return r.ranges.length<=A.missingRanges;default:return!0}}function ak(r){switch(r.kind){case"Name":return ot(r.value,A.streamNameBytes);case"Topic":return ot(r.value,A.valueBytes);case"Rule":return r.
value.kind!=="SlowS"||r.value.value<=A.slowS;case"Key":return ot(r.name,A.labelBytes)&&(r.value?.length??0)<=A.valueBytes;default:return!0}}function Vm(r){let e=[...r].reduce((t,[n,s])=>t+Ur(n).length+
s.length,0);return r.size<=A.keys&&e<=A.keysBytes}var hc=2n**40n-1n;function he(r){return r&hc}function er(r){return Number(r>>40n)}function Ie(r,e){return(BigInt(r.loss)<<40n)+e}var uc=r=>r-he(r),Xm=r=>r.every((e,t)=>e>(r[t-1]??-1n)),Dn=class r{losses;base;static PLAIN=new r(
[],0n);constructor(e,t){this.losses=e,this.base=t}fits(e){return Xm([...this.losses.map(uc),this.base])&&Xm([0n,...this.losses.map(he),e])}runs(){let e=[...this.losses,this.base+hc];return e.map((t,n)=>({
start:uc(t)+he(e[n-1]??0n),end:t}))}position(e){return e>hc?BigInt(e):uc(this.losses.find(t=>e<he(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?he(e>t.start?e:t.start):BigInt(
e)}has(e){return this.runs().some(({start:t,end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){
return this.position(this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let n=this.losses.map(i=>({start:i,end:this.position(he(i))}));if(e===t&&uc(t)<=
this.base)return n.filter(i=>i.end>e);let[s,o]=[n.at(-1)?.end??0n,t|hc];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(he).sort((n,s)=>Number(n-s)).
find(n=>this.position(n)!==e.position(n))??null}};function pc(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];if(r.kind===
"Channel")return r.value.kind==="Archive"?[]:[r.value.name];let e=r.kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function ck(r,[e="",t=""]){if(r.kind==="Create")return{
...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,
value:e};if(r.kind==="Channel"&&r.value.kind!=="Archive")return{...r,value:{...r.value,name:e}};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:
r}function Ym(r){return pc(r).map(e=>e?{kind:"Salt",value:Qt(16)}:null)}var oh=r=>r?.kind==="Hash";function cn({annex:r}){return r.covers.some(oh)}function Jm({content:r,version:e}){return r.kind==="S\
et"&&r.value.kind==="Key"||e<lt&&pc(r).some(Boolean)}function Zm(r){let[{covers:e},t]=[r.annex,cn(r)],n=r.version>=lt?pc(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||oh(o)===t);return n.length===e.
length&&e.every(s)}function Qm(r,e){return e.kind==="Salt"?["",{kind:"Hash",value:b.text([e.value,r])}]:[r,e]}function eg(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[pc(r.content),[...r.annex.
covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=Qm(n,t[s]))}),{...r,content:ck(r.content,e),annex:{...r.annex,covers:t}}}function dc(r,e){if(!e)return[r,null];let[t,n]=Qm(r,e.cover);return[t,{...e,
cover:n}]}function gs({role:r,joined:e,joined_at:t,floor:n,profile:s,demoted:o,naming:i,keys:a}){let[c,l]=dc(s.name,i);return{role:r,joined:e,joined_at:t,floor:n,profile:{name:c,home:s.home},demoted:o,
naming:l,keys:a}}function tg(r){let[e,t]=dc(r.name,r.naming);return{...r,name:e,naming:t}}function mc(r){let[e,t]=dc(r.name,r.namings[0]),[n,s]=dc(r.topic,r.namings[1]);return b.settings({...r,name:e,
topic:n,namings:[t,s]})}function Fn(...r){return!r.some(e=>oh(e?.cover))}function ih(r){return r.kind==="Retract"?[he(r.position)]:(r.kind==="Purge"||r.kind==="Missing"?r.ranges:[]).filter(({start:t,end:n})=>n===
t+1n).map(({start:t})=>he(t))}function hi(r,e){return ih(r).includes(e)}function Wt(r,e,t){let n=t.content.kind==="Create"&&e!==r;return b.entry({group:r,stream:n?ue:e,...eg(t)})}function ln(r,e){let t=b.circle(Wt(r,ue,e));return e.version<lt||e.content.kind!=="Create"?t:
lh(t,e.content.history)}function ng(r,e){let t=e.content.kind==="Channel"?e.content.value:null;return t?.kind!=="Create"?t?.channel??null:Sp(b.circle(Wt(r,r,e)),t.history)}function sg(r,{stream:e,entry:t}){
return b.signedEntry([Wt(r,e,t),t.signature])}function Mt(r){return b.author([r.author,b.salt(r.salt)])}var di=2**32-1;function tr({kind:r}){return["Join","Accept","Leave","SetProfile","SetName","SetH\
ome"].includes(r)}function lk(r){return tr(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function rr(r){return r.kind==="Set"&&r.value.kind==="History"&&r.value.value==="SinceJoin"}function gc(r){return Qt(
8)+ze(se(F,r))}function og({version:r,content:e,salt:t}){return r>=lt&&rr(e)?Le(F,Te(t.slice(16))):0n}function uo(r,e,t,n,s,o={...Qo,turn:lk(n)},i=Qt(16)){let a={version:Js,author:r.public,salt:i,deadline:s,
content:n,annex:{...o,covers:Ym(n)}};return{stream:t,entry:{...a,signature:r.sign(Wt(e,t,a))}}}function Kr({kind:r}){return r==="Message"||r==="Seal"?r:["Retract","Purge","Expire","Missing"].includes(
r)?"Purge":"State"}function pi({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","CertifyAtHome","Rehome","Standby","Missing","BeginChannel"].includes(
r)}function ig({kind:r}){return r==="Create"||r==="Join"||r==="SetProfile"||r==="SetHome"}function ch(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind===
"Join"?r.profile.home:null}function wc(r){return r.content.kind==="Close"?r.content.value.user:$r(r)}function $r({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind===
"Removal"?e.user:null}function fk({version:r,content:e,annex:t}){let{kind:n}=e;return n==="Channel"||n==="BeginChannel"?r>=Xo:t.turn===null&&r>=lt&&tr(e)||r<lt&&["Home","SetName","SetHome","Loss","Cer\
tify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(n)||r<=lt&&n==="Rehome"||r<lt&&n==="Set"&&e.value.kind==="Rule"?!1:!(r===Fr?["Upgrade","Offer","Accept","Decline","Close"]:
["Add"]).includes(n)}function uk({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<lt||pi(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function rg(r){
return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function ag(r,e,t){let{content:n,deadline:s}=e;if(!fk(e)||!Zm(e)||!uk(e)||!fo(n,e.version)||s<t.time||s>t.time+A.deadlineS)return!1;
if(n.kind==="BeginChannel")return t.position===0n&&Vs(t.stream)===n.value;if(n.kind==="Channel")return t.stream===r;if(re(t.stream)&&!Ep(n))return!1;if(n.kind==="Purge"||n.kind==="Missing"){let o=n.ranges.
map(({start:i,end:a})=>({start:he(i),end:he(a)}));return rg(n.ranges)&&rg(o)}return n.kind==="Create"?t.position===0n&&(t.stream===r||t.stream===ln(r,e)):n.kind!=="Add"||t.stream!==r}var ah="676833";function lh(r,e){
return`${r.slice(0,-8)}${ah}${e==="Full"?"01":"00"}`}function yc(r){return r.endsWith(`${ah}00`)?"SinceJoin":r.endsWith(`${ah}01`)?"Full":null}function cg(r,e,t){let n=s=>BigInt(`0x${s.slice(0,16)}`);
return r.slice(0,16)+(n(b.mapPath(e))^n(t)).toString(16).padStart(16,"0")}var lg="/v1/client",xc=class extends Error{},ho=class extends Error{constructor(){super("the server has too many callers")}};function hk(r){let{value:e,additions:t}=Tp(tm,r),n=t.get(Xa);try{return n?{
...e,staples:Le(cm,n)}:e}catch{return e}}async function*fg(r,e){let t=[],n=0,s=null;for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new ur(dk(t,n));for(;i.left>=(s??
4);)s===null?(s=i.number(4),x(s<=A.frameBytes,"Malformed")):(yield hk(i.take(s)),s=null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function dk(r,e){let t=new Uint8Array(
e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var ne=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},tt=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},Wr=class extends Error{constructor(){super("its chain is older than the one asked for")}},pk={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; restore this device from the phrase, and give it",Archived:"the channel is \
archived",Inherited:"a moderator removed this circle's owner, so for 30 days nobody can set its retention, purge over 1,024 positions at once, or purge what is older than 7 days",Locked:"the group is \
locked down, so only its moderators can post, invite or add anything",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},q=class extends Error{refusal;name="\
Refused";constructor(e){super(pk[e]??`the group's authority refused: ${e}`),this.refusal=e}},yr=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}},nr=class extends Error{name="LostRemovals";constructor(){super("a declared loss has undone a ban, kick or revocation of yours; repeat or dismiss your lost commits first")}};
function br(r,e){if(e==="NotMember")return new yr;let t=new q(e);return e==="DeadlinePassed"||e==="Unsettled"?new Ut([r],t):t}var _e=class extends Error{problem;name="Declined";constructor(e){super(`t\
he server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},mk={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"\
deleted this group",User:"blocked your key",Key:"heard that your key is replaced; restore it from your phrase, or replace it if you never have"},Bt=class extends _e{block;name="Blocked";constructor(e){
super({kind:"Blocked",value:e}),this.block=e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${mk[e.what]}${t}`}};function gk(r){switch(r.
kind){case"Bytes":return`you have written all that you may in this group, and have room in ${r.retry_after_s} s`;case"Length":return`you may write at most ${r.bytes_max} bytes at once in this group`;case"\
Circles":return`you own as many circles as you may in this group, which is ${r.most}`;case"Registrations":return`your address has registered too often, and may again in ${r.retry_after_s} s`}}var yt=class extends _e{quota;name="\
OverQuota";constructor(e){super({kind:"OverQuota",value:e}),this.quota=e,this.message=gk(e)}},xr=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}\
, and this program version ${Yo}; `+(e<Yo?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},wk=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function mo(r){if(r.kind==="Blocked")return new Bt(r.value);if(r.kind==="OverQuota")return new yt(r.value);let e=r.kind==="BadRequest"&&wk.exec(r.value)?.[2];return e?new xr(Number(e)):new _e(r)}var Gt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},zt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},Ut=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},fn=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},Ve=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},un=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},po=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function wr(r){return r.map(({cause:e})=>e)}function it(r,e){
return r instanceof _e&&r.problem.kind===e}function bc(r){let[e]=wr(r),t=n=>[De,po,un].some(s=>n instanceof s)||n instanceof q&&n.refusal==="WrongHome";return wr(r).some(t)?"Lied":e instanceof _e&&e.problem.
kind==="Busy"?{Busy:e.problem.retry_after_ms}:wr(r).some(n=>n instanceof ho)?"Crowded":e instanceof Wr||it(e,"UnknownGroup")?"Behind":e instanceof xr||e instanceof _e&&!it(e,"Unavailable")?"Declined":
r.some(n=>n instanceof tt&&n.wasHeard)?"Unavailable":"Unreachable"}function ws(r,e=[]){return wr(e).some(n=>it(n,"Stopped"))?new zt:wr(e).some(n=>it(n,"Full"))?new Gt:wr(e).find(n=>n instanceof Bt||n instanceof
yt)??fh(r)??new ne(r)}function fh(r){let e=wr(r).filter(t=>!it(t,"UnknownGroup"));return e.every(t=>t instanceof xr)?e.at(-1):void 0}async function uh(r,e,t){let n=await r.sign(r.id,{kind:"Channel",value:{kind:"Create",name:e,history:t}}),[s]=await r.submit([n]);if(typeof s=="string")throw br(n,s);return ng(r.id,n.entry)}function hh(r,e,t){
return r.write(r.id,{kind:"Channel",value:{kind:"Rename",channel:e,name:t}})}function dh(r,e,t=!0){return r.write(r.id,{kind:"Channel",value:{kind:"Archive",channel:e,is_archived:t}})}async function mi(r){
let e=[];for await(let t of r.list(r.id,"Channels"))x(e.push(t)<=A.channels,"Rows");return new Map(e.sort(([,t],[,n])=>Number(t.created-n.created)))}function vc(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var kc=r=>r?`"${r}" `:"";function ph(r,e=""){if(typeof r!=
"boolean")throw new TypeError(kc(e)+"expected boolean, got type="+typeof r);return r}function Sc(r,e=""){if(typeof r!="number")throw new TypeError(kc(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(kc(e)+"expected integer >= 0, got "+r);return r}function Rt(r,e,t=""){if(vc(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Sc(e,"length");let n=vc(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=kc(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function gi(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function wi(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var Gr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function xt(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function yk(r){for(let e=0;e<r.length;e++)r[e]=xt(r[e]);return r}var yi=Gr?r=>r:yk;function jn(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function Ec(r,e){if(r=Rt(r),e=Rt(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function xi(r,e,t=0){for(let n=t;n<r.length;n++)if(vc(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function xk(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Oc=(r,e)=>{function t(n,...s){if(Rt(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];Rt(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=wh(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||xi(s,!1,i),r.withAAD&&s[i]!==void 0&&Rt(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");Rt(h,void 0,"output")}},l=!1;return{encrypt(u,h){return l=xk(l),Rt(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(Rt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function mh(r,e,t=!0){if(Sc(
r,"expectedLength"),ph(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(Rt(e,r,"output"),t&&!gh(e))throw new Error("invalid output, must be aligned");return e}function gh(r){return r.byteOffset%4===0}function wh(r){Rt(r);let e=new Uint8Array(r.length);return e.set(r),e}var Ac=16,bk=512,vk=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),ge=new Int32Array(1024),we=new Int32Array(1024),
ye=new Int32Array(1024),xe=new Int32Array(1024),be=new Int32Array(4),sr=new Uint8Array(Ac),qn=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],Kn=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function kk(r,e,t,n,s,o,i,a,c,l){let f=1<<o;for(let u=0;u<s;u++){let h=u*f;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=f>>>1;d>=1;d>>>=1){let p=h+d;r[p]=i,e[p]=a,t[p]=c,n[p]=l;let m=-(l&1);l=l>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let d=2;d<f;d<<=1){let p=h+d,m=r[p],g=e[p],w=t[p],y=n[p];for(let k=1;k<d;k++){let S=h+k,I=p+k;r[I]=m^r[S],e[I]=g^e[S],t[I]=w^t[S],n[I]=y^n[S]}}}}function bi(r,e,t,n,s,o,i,a,c){
let l=0,f=0,u=0,h=0;for(let d=3;d>=0;d--){let p=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let k=h;h=u,u=f,f=l^k<<31^k<<30^k<<25,l=k^k>>>1^k>>>2^k>>>7}let m=p>>>24,g=(p>>>16&255)+256,w=(p>>>8&255)+512,y=(p&
255)+768;l^=r[m]^r[g]^r[w]^r[y],f^=e[m]^e[g]^e[w]^e[y],u^=t[m]^t[g]^t[w]^t[y],h^=n[m]^n[g]^n[w]^n[y]}else for(let m=0;m<4;m++){let g=vk[h&255];h=h>>>8|u<<24,u=u>>>8|f<<24,f=f>>>8|l<<24,l=l>>>8^g;let w=p>>>
4&15,y=(p&15)+16;l^=r[w]^r[y],f^=e[w]^e[y],u^=t[w]^t[y],h^=n[w]^n[y],p>>>=8}}be[0]=l,be[1]=f,be[2]=u,be[3]=h}function ug(r,e,t){let n=be[0],s=be[1],o=be[2],i=be[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],l=((i>>>16^r[a+2])&255)+256,f=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;m=p,p=
d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^r[a+7],l=((o>>>16^r[a+6])&255)+256,f=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^
ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^r[a+11],l=((s>>>16^r[a+10])&255)+256,f=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=n>>>24^r[a+15],l=((n>>>16^r[a+14])&255)+
256,f=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],l=((i>>>16^r[a+13])&255)+256,f=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=ge[c]^ge[l]^ge[f]^ge[u],d=we[c]^we[l]^we[f]^we[u],p=ye[c]^ye[l]^ye[f]^ye[u],m=xe[c]^xe[l]^xe[f]^xe[u],g=m;
m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=o>>>24^r[a+8],l=((o>>>16^r[a+9])&255)+256,f=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],
p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=s>>>24^r[a+4],l=((s>>>16^r[a+5])&255)+256,f=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=ge[c]^ge[l]^ge[f]^ge[u],d^=we[c]^we[l]^we[f]^we[u],p^=ye[c]^ye[l]^ye[f]^ye[u],m^=xe[c]^xe[l]^xe[f]^xe[u],g=m,m=p,p=d,d=h^g<<31^g<<30^g<<25,h=g^g>>>1^g>>>2^g>>>7,c=n>>>24^r[a],l=((n>>>16^r[a+1])&
255)+256,f=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^ge[c]^ge[l]^ge[f]^ge[u],s=d^we[c]^we[l]^we[f]^we[u],o=p^ye[c]^ye[l]^ye[f]^ye[u],i=m^xe[c]^xe[l]^xe[f]^xe[u]}be[0]=n,be[1]=s,be[2]=o,be[3]=
i}function hg(r,e,t,n,s){be[0]=0,be[1]=0,be[2]=0,be[3]=0;let o=s>bk;return kk(ge,we,ye,xe,o?4:2,o?8:4,r,e,t,n),o?1024:32}function yh(r,e,t){let n=e.length,s=n-n%Ac;if(s>0)if(r===1024)ug(e,s,t);else for(let o=0;o<s;o+=Ac)t?bi(ge,we,ye,xe,!1,be[0]^Kn(e,o+12),be[1]^Kn(e,o+8),be[2]^Kn(e,o+4),be[3]^Kn(e,o)):bi(ge,we,ye,xe,!1,
be[0]^qn(e,o),be[1]^qn(e,o+4),be[2]^qn(e,o+8),be[3]^qn(e,o+12));if(s<n){sr.fill(0),sr.set(e.subarray(s));try{r===1024?ug(sr,Ac,t):t?bi(ge,we,ye,xe,!1,be[0]^Kn(sr,12),be[1]^Kn(sr,8),be[2]^Kn(sr,4),be[3]^
Kn(sr,0)):bi(ge,we,ye,xe,!1,be[0]^qn(sr,0),be[1]^qn(sr,4),be[2]^qn(sr,8),be[3]^qn(sr,12))}finally{sr.fill(0)}}}function xh(r,e,t,n,s){bi(ge,we,ye,xe,r===1024,be[0]^e,be[1]^t,be[2]^n,be[3]^s)}function dg(){
return be}function pg(r){be.fill(0),sr.fill(0),ge.fill(0,0,r),we.fill(0,0,r),ye.fill(0,0,r),xe.fill(0,0,r)}var bh=16;var Ok=283;function vg(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function vh(r){return r<<1^Ok&-(r>>7)}function mg(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=vh(r);return t}var ve=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=vh(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return wi(r),e})();var Ak=r=>r<<24|r>>>8,Mk=r=>r<<8|r>>>24,Rc=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=ve[t],s=mg(n,3)<<24|n<<16|n<<8|mg(n,2);for(let o=0;o<r;o++)s=Mk(s);e[t]=s}return e},V=Rc(0),Y=Rc(1),
J=Rc(2),X=Rc(3);var Rk=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=vh(t))r[e]=t;return r})(),D=new Int32Array(60),le=new Int32Array(4),vi=new Int32Array(1024),go=new Uint8Array(bh),wo=new Uint8Array(bh),
hn=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,Dt=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},gg=r=>ve[r&255]|ve[r>>>8&255]<<8|ve[r>>>16&255]<<16|ve[r>>>24]<<24;function wg(r,e){Rt(r,void 0,
"aes key"),vg(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=hn(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=gg(Ak(i))^Rk[o/n-1]:n>6&&(o&7)===4&&(i=gg(i)),e[o]=e[o-n]^i}return s}function yo(r,e,t,n,s){let o=s-4;r^=D[0],e^=D[1],t^=D[2],n^=D[3];let i=0,a=0,c=0,l=0;for(let f=4;f<o-4;f+=8)i=V[r&255]^Y[e>>>8&255]^J[t>>>16&255]^X[n>>>24]^D[f],a=V[e&255]^Y[t>>>8&255]^J[n>>>16&255]^X[r>>>
24]^D[f+1],c=V[t&255]^Y[n>>>8&255]^J[r>>>16&255]^X[e>>>24]^D[f+2],l=V[n&255]^Y[r>>>8&255]^J[e>>>16&255]^X[t>>>24]^D[f+3],r=V[i&255]^Y[a>>>8&255]^J[c>>>16&255]^X[l>>>24]^D[f+4],e=V[a&255]^Y[c>>>8&255]^
J[l>>>16&255]^X[i>>>24]^D[f+5],t=V[c&255]^Y[l>>>8&255]^J[i>>>16&255]^X[a>>>24]^D[f+6],n=V[l&255]^Y[i>>>8&255]^J[a>>>16&255]^X[c>>>24]^D[f+7];i=V[r&255]^Y[e>>>8&255]^J[t>>>16&255]^X[n>>>24]^D[o-4],a=V[e&
255]^Y[t>>>8&255]^J[n>>>16&255]^X[r>>>24]^D[o-3],c=V[t&255]^Y[n>>>8&255]^J[r>>>16&255]^X[e>>>24]^D[o-2],l=V[n&255]^Y[r>>>8&255]^J[e>>>16&255]^X[t>>>24]^D[o-1],le[0]=(ve[i&255]|ve[a>>>8&255]<<8|ve[c>>>
16&255]<<16|ve[l>>>24]<<24)^D[o],le[1]=(ve[a&255]|ve[c>>>8&255]<<8|ve[l>>>16&255]<<16|ve[i>>>24]<<24)^D[o+1],le[2]=(ve[c&255]|ve[l>>>8&255]<<8|ve[i>>>16&255]<<16|ve[a>>>24]<<24)^D[o+2],le[3]=(ve[l&255]|
ve[i>>>8&255]<<8|ve[a>>>16&255]<<16|ve[c>>>24]<<24)^D[o+3]}function Ck(r,e,t,n,s,o,i,a,c,l,f,u,h){let d=D[h],p=D[h+1],m=D[h+2],g=D[h+3],w=D[h+4],y=D[h+5],k=D[h+6],S=D[h+7],I=D[h+8],L=D[h+9],R=D[h+10],$=D[h+11],P=D[h+12],G=D[h+13],C=D[h+14],te=D[h+15],Q=D[h+16],
U=D[h+17],z=D[h+18],O=D[h+19],H=D[h+20],j=D[h+21],K=D[h+22],oe=D[h+23],fe=D[h+24],ae=D[h+25],Ee=D[h+26],Be=D[h+27],st=D[h+28],Ke=D[h+29],Ze=D[h+30],Ge=D[h+31],at=D[12],Pt=D[13],Et=D[14],Ln=D[15],is=D[16],
qs=D[17],Ks=D[18],$s=D[19],Ws=D[20],Gs=D[21],zs=D[22],ou=D[23],iu=D[24],wa=D[25],ya=D[26],xa=D[27];for(;f<u;f+=4,o++){let as=r^(a?V[o^i]:X[o^i]),Me=e^V[as&255],Re=t^X[as>>>24],Fe=n^J[as>>>16&255],je=s^
Y[as>>>8&255],Ne=0,He=0,Pe=0,Ue=0;h>12&&(Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^at,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^Pt,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>
24]^Et,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^Ln,Me=V[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^is,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^qs,Fe=V[Pe&255]^Y[Ue>>>8&255]^
J[Ne>>>16&255]^X[He>>>24]^Ks,je=V[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^$s,h>20&&(Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^Ws,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^
Gs,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^zs,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^ou,Me=V[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^iu,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>
16&255]^X[Ne>>>24]^wa,Fe=V[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^ya,je=V[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^xa)),Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^d,He=V[Re&255]^
Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^p,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^m,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^g,Me=V[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>
24]^w,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^y,Fe=V[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^k,je=V[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^S,Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>
16&255]^X[je>>>24]^I,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^L,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^R,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^$,Me=V[Ne&255]^Y[He>>>
8&255]^J[Pe>>>16&255]^X[Ue>>>24]^P,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^G,Fe=V[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^C,je=V[Ue&255]^Y[Ne>>>8&255]^J[He>>>16&255]^X[Pe>>>24]^te,
Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^Q,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^U,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^z,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&
255]^X[Fe>>>24]^O,Me=V[Ne&255]^Y[He>>>8&255]^J[Pe>>>16&255]^X[Ue>>>24]^H,Re=V[He&255]^Y[Pe>>>8&255]^J[Ue>>>16&255]^X[Ne>>>24]^j,Fe=V[Pe&255]^Y[Ue>>>8&255]^J[Ne>>>16&255]^X[He>>>24]^K,je=V[Ue&255]^Y[Ne>>>
8&255]^J[He>>>16&255]^X[Pe>>>24]^oe,Ne=V[Me&255]^Y[Re>>>8&255]^J[Fe>>>16&255]^X[je>>>24]^fe,He=V[Re&255]^Y[Fe>>>8&255]^J[je>>>16&255]^X[Me>>>24]^ae,Pe=V[Fe&255]^Y[je>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^
Ee,Ue=V[je&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Fe>>>24]^Be,l[f]=c[f]^(ve[Ne&255]|ve[He>>>8&255]<<8|ve[Pe>>>16&255]<<16|ve[Ue>>>24]<<24)^st,l[f+1]=c[f+1]^(ve[He&255]|ve[Pe>>>8&255]<<8|ve[Ue>>>16&255]<<
16|ve[Ne>>>24]<<24)^Ke,l[f+2]=c[f+2]^(ve[Pe&255]|ve[Ue>>>8&255]<<8|ve[Ne>>>16&255]<<16|ve[He>>>24]<<24)^Ze,l[f+3]=c[f+3]^(ve[Ue&255]|ve[Ne>>>8&255]<<8|ve[He>>>16&255]<<16|ve[Pe>>>24]<<24)^Ge}}function yg(r,e,t,n,s,o,i,a,c,l){
let f=(e?n:xt(i))>>>0;if(l<=8){for(let U=0;U<l;U+=4)if(e?n=f:i=xt(f),yo(n,s,o,i,r),c[U]=a[U]^le[0],c[U+1]=a[U+1]^le[1],c[U+2]=a[U+2]^le[2],c[U+3]=a[U+3]^le[3],f=f+1>>>0,!t&&!e&&f===0){let z=xt(o)+1>>>
0;if(o=xt(z),z===0){let O=xt(s)+1>>>0;s=xt(O),O===0&&(n=xt(xt(n)+1>>>0))}}e?n=f:i=xt(f),le[0]=n,le[1]=s,le[2]=o,le[3]=i;return}let u=D[0],h=D[1],d=D[2],p=D[3],m=D[4],g=D[5],w=D[6],y=D[7],k=D[8],S=D[9],
I=D[10],L=D[11],R=r-32,$=e?u&255:p>>>24,P,G,C,te;if(e){let U=s^h,z=o^d,O=i^p;P=Y[U>>>8&255]^J[z>>>16&255]^X[O>>>24]^m,G=V[U&255]^Y[z>>>8&255]^J[O>>>16&255]^g,C=V[z&255]^Y[O>>>8&255]^X[U>>>24]^w,te=V[O&
255]^J[U>>>16&255]^X[z>>>24]^y}else{let U=n^u,z=s^h,O=o^d;P=V[U&255]^Y[z>>>8&255]^J[O>>>16&255]^m,G=V[z&255]^Y[O>>>8&255]^X[U>>>24]^g,C=V[O&255]^J[U>>>16&255]^X[z>>>24]^w,te=Y[U>>>8&255]^J[z>>>16&255]^
X[O>>>24]^y}let Q=0;for(;Q<l;){let U=f&255,z=256-U<<2,O=Q+z<l?Q+z:l,H,j,K;if(e){let Ke=f^u;H=G^X[Ke>>>24],j=C^J[Ke>>>16&255],K=te^Y[Ke>>>8&255]}else{let Ke=xt(f)^p;H=G^J[Ke>>>16&255],j=C^Y[Ke>>>8&255],
K=te^V[Ke&255]}let oe=Y[H>>>8&255]^J[j>>>16&255]^X[K>>>24]^k,fe=V[H&255]^Y[j>>>8&255]^J[K>>>16&255]^S,ae=V[j&255]^Y[K>>>8&255]^X[H>>>24]^I,Ee=V[K&255]^J[H>>>16&255]^X[j>>>24]^L;Ck(P,oe,fe,ae,Ee,U,$,e,
a,c,Q,O,R);let Be=O-Q>>>2,st=f+Be>>>0;if(!t&&!e&&st<f){let Ke=xt(o)+1>>>0;if(o=xt(Ke),Ke===0){let Pt=xt(s)+1>>>0;s=xt(Pt),Pt===0&&(n=xt(xt(n)+1>>>0))}let Ze=n^u,Ge=s^h,at=o^d;P=V[Ze&255]^Y[Ge>>>8&255]^
J[at>>>16&255]^m,G=V[Ge&255]^Y[at>>>8&255]^X[Ze>>>24]^g,C=V[at&255]^J[Ze>>>16&255]^X[Ge>>>24]^w,te=Y[Ze>>>8&255]^J[Ge>>>16&255]^X[at>>>24]^y}f=st,Q=O}e?n=f:i=xt(f),le[0]=n,le[1]=s,le[2]=o,le[3]=i}var xg=1073741824;
function bg(r,e,t,n,s,o,i,a,c){let l=a.length,f=l-l%bh;if(f>0)if(Gr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<f;){let h=f-u>xg?xg:f-u,d=h>>>2,p=new Int32Array(a.buffer,a.byteOffset+u,d),m=new Int32Array(
c.buffer,c.byteOffset+u,d);yg(r,e,t,n,s,o,i,p,m,d),n=le[0],s=le[1],o=le[2],i=le[3],u+=h}}else try{let u=0;for(;u<f;){let h=f-u>4096?4096:f-u,d=h>>>2;for(let p=0,m=u;p<d;p++,m+=4)vi[p]=hn(a,m);yg(r,e,t,
n,s,o,i,vi,vi,d),n=le[0],s=le[1],o=le[2],i=le[3];for(let p=0,m=u;p<d;p++,m+=4)Dt(c,m,vi[p]);u+=h}}finally{vi.fill(0)}if(f<l){yo(n,s,o,i,r);try{Dt(go,0,le[0]),Dt(go,4,le[1]),Dt(go,8,le[2]),Dt(go,12,le[3]);
for(let u=f,h=0;u<l;u++,h++)c[u]=a[u]^go[h]}finally{go.fill(0)}}le[0]=n,le[1]=s,le[2]=o,le[3]=i}function Tk(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,l=o|0;n?xh(r,c,l,i,a):xh(r,i,a,c,l)}var Mc=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},kg=Oc({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){xi(s,!0);let o=16,i=Mc("AAD",0,2**36),a=Mc("plaintext",0,2**36),c=Mc("nonce",12,12),l=Mc("ciphertext",16,2**36+16);Rt(e,void 0,"aes key"),vg(e),c(t.length),n!==void 0&&
i(n.length);let f=hn(t,0),u=hn(t,4),h=hn(t,8);function d(){let m=wg(e,D),g=new Uint8Array(e.length);try{yo(0,f,u,h,m);let w=le[0],y=le[1];yo(1,f,u,h,m);let k=le[0],S=le[1],I=-(w&1),L=w>>>1|y<<31,R=y>>>
1|k<<31,$=k>>>1|S<<31,P=S>>>1^3774873600&I;for(let G=0,C=2;G<g.length;G+=8,C++)yo(C,f,u,h,m),Dt(g,G,le[0]),Dt(g,G+4,le[1]);return wg(g,D),{tw:m,h0:P,h1:$,h2:R,h3:L}}finally{g.fill(0)}}function p(m,g,w,y,k,S){
let I=n?n.length:0,L=hg(g,w,y,k,S.length+I);try{n&&I&&yh(L,n,!0),S.length&&yh(L,S,!0),Tk(L,I,S.length,!0);let R=dg();yo(R[3]^f,R[2]^u,R[1]^h,R[0]&2147483647,m)}finally{pg(L)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:w,h0:y,h1:k,h2:S,h3:I}=d(),L=new Uint8Array(g+o);p(w,y,k,S,I,m);let R=le[0],$=le[1],P=le[2],G=le[3];return Dt(L,g,R),Dt(L,g+4,$),Dt(L,g+8,P),Dt(L,g+12,G),bg(w,!0,!0,R,$,P,G|2147483648,
m,L.subarray(0,g)),L}finally{D.fill(0),le.fill(0)}},decrypt(m){l(m.length);let g=m.subarray(0,-o),w=m.subarray(-o);try{let{tw:y,h0:k,h1:S,h2:I,h3:L}=d(),R=new Uint8Array(g.length);if(bg(y,!0,!0,hn(w,0),
hn(w,4),hn(w,8),hn(w,12)|2147483648,g,R),p(y,k,S,I,L,R),Dt(wo,0,le[0]),Dt(wo,4,le[1]),Dt(wo,8,le[2]),Dt(wo,12,le[3]),!Ec(w,wo))throw wi(R),new Error("invalid polyval tag");return R}finally{D.fill(0),le.
fill(0),wo.fill(0)}}}});var kh=200,Lk=2048,Cc=20,ki=E({stream:In(8),next:F,time:T});function dn(...r){let e=r.flat().sort((n,s)=>Number(n.next-s.next)||n.time-s.time);return[...new Map(e.map(n=>[n.stream,n])).values()].sort(
(n,s)=>s.time-n.time||(n.stream<s.stream?-1:1)).slice(0,Lk)}function xo(r){return r.slice(0,16)}function Sh(r,e){let t=dn(e,r).slice(0,kh);return t.every(n=>r.includes(n))?null:t}function Sg(r){let e=new Uint8Array(
kh*Cc);for(let[t,n]of r.entries())e.set(se(ki,n),t*Cc);return e}function Eg(r){return Array.from({length:kh},(t,n)=>Le(ki,r.subarray(n*Cc,(n+1)*Cc))).filter(({next:t})=>t>0n)}function Og(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Tc=r=>r?`"${r}" `:"";function bo(r,e=""){if(typeof r!="number")throw new TypeError(Tc(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Tc(e)+"expected integer >= 0, got "+r);return r}function Ag(r,e=""){if(typeof r!="boolean")throw new TypeError(Tc(e)+"expected boolean, got type="+typeof r);return r}function Si(r,e,t=""){if(Og(r)&&(e===void 0||r.length===e))return r;e!==void 0&&bo(
e,"length");let n=Og(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Tc(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Eh(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Mg(r,e){Si(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Oh(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function Rg(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>n&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?r(f,u):t(f,f.length),
r))}function Ik(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Cg(r,e){return Ik((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var Tg=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var _k=r=>r/2**32|0,Bk=r=>r>>>0;function Lg(r,e,t,n){let s=_k(t),o=Bk(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Lc=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){bo(e,"blockLen"),bo(t,"outputLen"),bo(n,"padOffset"),Ag(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Oh(this.buffer)}update(e){Eh(this),Si(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let l=Oh(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Eh(this),Mg(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Lg(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let h=l[f];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Ah(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Mh=Ah(new Uint32Array(8),Math.sqrt,-1516613119);var Ig=Ah(new Int32Array(64),Math.cbrt,-366505483),Ic=new Int32Array(new ArrayBuffer(64)),Rh=!1;function Nk(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Hk=new Int32Array(8);function _g(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],l=r[7],f=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,p=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=p}f=((l+Ig[h]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0;let m=h+1&15,g=e[m];if(h>=16){let w=e[m+1&15],y=e[m+14&15];g=(g+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[m+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[m]=g}f=((l+Ig[h+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=l+r[7]|0}function Pk(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let d=a+l;s[l>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=l>>>2;d<16;d++)s[d]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=r[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),_g(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Nk(i,a,o[a>>>2]);return i}function Uk(r,e,t,n){let s=!Rh,o=s?Ic:new Int32Array(16),i=s?Hk:new Int32Array(8);s&&(Rh=!0);try{return Pk(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Rh=!1)}}function Dk(r,e){let t=r.outputLen;return Rg(r,119,(n,s)=>Uk(n,s,e,t))}var Ch=class extends Lc{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Ic[n]=e.getInt32(t,!1);_g(this.S,Ic)}roundClean(){for(let e=0;e<16;e++)Ic[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Th=class extends Ch{constructor(){super(
32,Mh)}};var Bg=Dk(Cg(()=>new Th,Tg(1)),Mh);var Fk=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function Ng(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function jk(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!Ng(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function qk(r){let e=jk(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function Hg(r){
if(Si(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var Pg=r=>{let e=8-r.length/4;return Bg(r)[0]>>e<<e};function Ug(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!Ng(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function Kk(r,e){Ug(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=Pg(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function $k(r,e){Ug(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let l=e.indexOf(c);if(l===-1)throw new Error("Unknown word: "+c);for(s=s<<11|l,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
Pg(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Lh(r,e){let{words:t}=qk(r),n=$k(t,e);return Hg(n),n}function Dg(r,e){return Hg(r),Kk(r,e).join(Fk(e)?"\u3000":" ")}function Fg(r,e){
try{Lh(r,e)}catch{return!1}return!0}var ys=Object.freeze(`abandon
ability
able
about
above
absent
absorb
abstract
absurd
abuse
access
accident
account
accuse
achieve
acid
acoustic
acquire
across
act
action
actor
actress
actual
adapt
add
addict
address
adjust
admit
adult
advance
advice
aerobic
affair
afford
afraid
again
age
agent
agree
ahead
aim
air
airport
aisle
alarm
album
alcohol
alert
alien
all
alley
allow
almost
alone
alpha
already
also
alter
always
amateur
amazing
among
amount
amused
analyst
anchor
ancient
anger
angle
angry
animal
ankle
announce
annual
another
answer
antenna
antique
anxiety
any
apart
apology
appear
apple
approve
april
arch
arctic
area
arena
argue
arm
armed
armor
army
around
arrange
arrest
arrive
arrow
art
artefact
artist
artwork
ask
aspect
assault
asset
assist
assume
asthma
athlete
atom
attack
attend
attitude
attract
auction
audit
august
aunt
author
auto
autumn
average
avocado
avoid
awake
aware
away
awesome
awful
awkward
axis
baby
bachelor
bacon
badge
bag
balance
balcony
ball
bamboo
banana
banner
bar
barely
bargain
barrel
base
basic
basket
battle
beach
bean
beauty
because
become
beef
before
begin
behave
behind
believe
below
belt
bench
benefit
best
betray
better
between
beyond
bicycle
bid
bike
bind
biology
bird
birth
bitter
black
blade
blame
blanket
blast
bleak
bless
blind
blood
blossom
blouse
blue
blur
blush
board
boat
body
boil
bomb
bone
bonus
book
boost
border
boring
borrow
boss
bottom
bounce
box
boy
bracket
brain
brand
brass
brave
bread
breeze
brick
bridge
brief
bright
bring
brisk
broccoli
broken
bronze
broom
brother
brown
brush
bubble
buddy
budget
buffalo
build
bulb
bulk
bullet
bundle
bunker
burden
burger
burst
bus
business
busy
butter
buyer
buzz
cabbage
cabin
cable
cactus
cage
cake
call
calm
camera
camp
can
canal
cancel
candy
cannon
canoe
canvas
canyon
capable
capital
captain
car
carbon
card
cargo
carpet
carry
cart
case
cash
casino
castle
casual
cat
catalog
catch
category
cattle
caught
cause
caution
cave
ceiling
celery
cement
census
century
cereal
certain
chair
chalk
champion
change
chaos
chapter
charge
chase
chat
cheap
check
cheese
chef
cherry
chest
chicken
chief
child
chimney
choice
choose
chronic
chuckle
chunk
churn
cigar
cinnamon
circle
citizen
city
civil
claim
clap
clarify
claw
clay
clean
clerk
clever
click
client
cliff
climb
clinic
clip
clock
clog
close
cloth
cloud
clown
club
clump
cluster
clutch
coach
coast
coconut
code
coffee
coil
coin
collect
color
column
combine
come
comfort
comic
common
company
concert
conduct
confirm
congress
connect
consider
control
convince
cook
cool
copper
copy
coral
core
corn
correct
cost
cotton
couch
country
couple
course
cousin
cover
coyote
crack
cradle
craft
cram
crane
crash
crater
crawl
crazy
cream
credit
creek
crew
cricket
crime
crisp
critic
crop
cross
crouch
crowd
crucial
cruel
cruise
crumble
crunch
crush
cry
crystal
cube
culture
cup
cupboard
curious
current
curtain
curve
cushion
custom
cute
cycle
dad
damage
damp
dance
danger
daring
dash
daughter
dawn
day
deal
debate
debris
decade
december
decide
decline
decorate
decrease
deer
defense
define
defy
degree
delay
deliver
demand
demise
denial
dentist
deny
depart
depend
deposit
depth
deputy
derive
describe
desert
design
desk
despair
destroy
detail
detect
develop
device
devote
diagram
dial
diamond
diary
dice
diesel
diet
differ
digital
dignity
dilemma
dinner
dinosaur
direct
dirt
disagree
discover
disease
dish
dismiss
disorder
display
distance
divert
divide
divorce
dizzy
doctor
document
dog
doll
dolphin
domain
donate
donkey
donor
door
dose
double
dove
draft
dragon
drama
drastic
draw
dream
dress
drift
drill
drink
drip
drive
drop
drum
dry
duck
dumb
dune
during
dust
dutch
duty
dwarf
dynamic
eager
eagle
early
earn
earth
easily
east
easy
echo
ecology
economy
edge
edit
educate
effort
egg
eight
either
elbow
elder
electric
elegant
element
elephant
elevator
elite
else
embark
embody
embrace
emerge
emotion
employ
empower
empty
enable
enact
end
endless
endorse
enemy
energy
enforce
engage
engine
enhance
enjoy
enlist
enough
enrich
enroll
ensure
enter
entire
entry
envelope
episode
equal
equip
era
erase
erode
erosion
error
erupt
escape
essay
essence
estate
eternal
ethics
evidence
evil
evoke
evolve
exact
example
excess
exchange
excite
exclude
excuse
execute
exercise
exhaust
exhibit
exile
exist
exit
exotic
expand
expect
expire
explain
expose
express
extend
extra
eye
eyebrow
fabric
face
faculty
fade
faint
faith
fall
false
fame
family
famous
fan
fancy
fantasy
farm
fashion
fat
fatal
father
fatigue
fault
favorite
feature
february
federal
fee
feed
feel
female
fence
festival
fetch
fever
few
fiber
fiction
field
figure
file
film
filter
final
find
fine
finger
finish
fire
firm
first
fiscal
fish
fit
fitness
fix
flag
flame
flash
flat
flavor
flee
flight
flip
float
flock
floor
flower
fluid
flush
fly
foam
focus
fog
foil
fold
follow
food
foot
force
forest
forget
fork
fortune
forum
forward
fossil
foster
found
fox
fragile
frame
frequent
fresh
friend
fringe
frog
front
frost
frown
frozen
fruit
fuel
fun
funny
furnace
fury
future
gadget
gain
galaxy
gallery
game
gap
garage
garbage
garden
garlic
garment
gas
gasp
gate
gather
gauge
gaze
general
genius
genre
gentle
genuine
gesture
ghost
giant
gift
giggle
ginger
giraffe
girl
give
glad
glance
glare
glass
glide
glimpse
globe
gloom
glory
glove
glow
glue
goat
goddess
gold
good
goose
gorilla
gospel
gossip
govern
gown
grab
grace
grain
grant
grape
grass
gravity
great
green
grid
grief
grit
grocery
group
grow
grunt
guard
guess
guide
guilt
guitar
gun
gym
habit
hair
half
hammer
hamster
hand
happy
harbor
hard
harsh
harvest
hat
have
hawk
hazard
head
health
heart
heavy
hedgehog
height
hello
helmet
help
hen
hero
hidden
high
hill
hint
hip
hire
history
hobby
hockey
hold
hole
holiday
hollow
home
honey
hood
hope
horn
horror
horse
hospital
host
hotel
hour
hover
hub
huge
human
humble
humor
hundred
hungry
hunt
hurdle
hurry
hurt
husband
hybrid
ice
icon
idea
identify
idle
ignore
ill
illegal
illness
image
imitate
immense
immune
impact
impose
improve
impulse
inch
include
income
increase
index
indicate
indoor
industry
infant
inflict
inform
inhale
inherit
initial
inject
injury
inmate
inner
innocent
input
inquiry
insane
insect
inside
inspire
install
intact
interest
into
invest
invite
involve
iron
island
isolate
issue
item
ivory
jacket
jaguar
jar
jazz
jealous
jeans
jelly
jewel
job
join
joke
journey
joy
judge
juice
jump
jungle
junior
junk
just
kangaroo
keen
keep
ketchup
key
kick
kid
kidney
kind
kingdom
kiss
kit
kitchen
kite
kitten
kiwi
knee
knife
knock
know
lab
label
labor
ladder
lady
lake
lamp
language
laptop
large
later
latin
laugh
laundry
lava
law
lawn
lawsuit
layer
lazy
leader
leaf
learn
leave
lecture
left
leg
legal
legend
leisure
lemon
lend
length
lens
leopard
lesson
letter
level
liar
liberty
library
license
life
lift
light
like
limb
limit
link
lion
liquid
list
little
live
lizard
load
loan
lobster
local
lock
logic
lonely
long
loop
lottery
loud
lounge
love
loyal
lucky
luggage
lumber
lunar
lunch
luxury
lyrics
machine
mad
magic
magnet
maid
mail
main
major
make
mammal
man
manage
mandate
mango
mansion
manual
maple
marble
march
margin
marine
market
marriage
mask
mass
master
match
material
math
matrix
matter
maximum
maze
meadow
mean
measure
meat
mechanic
medal
media
melody
melt
member
memory
mention
menu
mercy
merge
merit
merry
mesh
message
metal
method
middle
midnight
milk
million
mimic
mind
minimum
minor
minute
miracle
mirror
misery
miss
mistake
mix
mixed
mixture
mobile
model
modify
mom
moment
monitor
monkey
monster
month
moon
moral
more
morning
mosquito
mother
motion
motor
mountain
mouse
move
movie
much
muffin
mule
multiply
muscle
museum
mushroom
music
must
mutual
myself
mystery
myth
naive
name
napkin
narrow
nasty
nation
nature
near
neck
need
negative
neglect
neither
nephew
nerve
nest
net
network
neutral
never
news
next
nice
night
noble
noise
nominee
noodle
normal
north
nose
notable
note
nothing
notice
novel
now
nuclear
number
nurse
nut
oak
obey
object
oblige
obscure
observe
obtain
obvious
occur
ocean
october
odor
off
offer
office
often
oil
okay
old
olive
olympic
omit
once
one
onion
online
only
open
opera
opinion
oppose
option
orange
orbit
orchard
order
ordinary
organ
orient
original
orphan
ostrich
other
outdoor
outer
output
outside
oval
oven
over
own
owner
oxygen
oyster
ozone
pact
paddle
page
pair
palace
palm
panda
panel
panic
panther
paper
parade
parent
park
parrot
party
pass
patch
path
patient
patrol
pattern
pause
pave
payment
peace
peanut
pear
peasant
pelican
pen
penalty
pencil
people
pepper
perfect
permit
person
pet
phone
photo
phrase
physical
piano
picnic
picture
piece
pig
pigeon
pill
pilot
pink
pioneer
pipe
pistol
pitch
pizza
place
planet
plastic
plate
play
please
pledge
pluck
plug
plunge
poem
poet
point
polar
pole
police
pond
pony
pool
popular
portion
position
possible
post
potato
pottery
poverty
powder
power
practice
praise
predict
prefer
prepare
present
pretty
prevent
price
pride
primary
print
priority
prison
private
prize
problem
process
produce
profit
program
project
promote
proof
property
prosper
protect
proud
provide
public
pudding
pull
pulp
pulse
pumpkin
punch
pupil
puppy
purchase
purity
purpose
purse
push
put
puzzle
pyramid
quality
quantum
quarter
question
quick
quit
quiz
quote
rabbit
raccoon
race
rack
radar
radio
rail
rain
raise
rally
ramp
ranch
random
range
rapid
rare
rate
rather
raven
raw
razor
ready
real
reason
rebel
rebuild
recall
receive
recipe
record
recycle
reduce
reflect
reform
refuse
region
regret
regular
reject
relax
release
relief
rely
remain
remember
remind
remove
render
renew
rent
reopen
repair
repeat
replace
report
require
rescue
resemble
resist
resource
response
result
retire
retreat
return
reunion
reveal
review
reward
rhythm
rib
ribbon
rice
rich
ride
ridge
rifle
right
rigid
ring
riot
ripple
risk
ritual
rival
river
road
roast
robot
robust
rocket
romance
roof
rookie
room
rose
rotate
rough
round
route
royal
rubber
rude
rug
rule
run
runway
rural
sad
saddle
sadness
safe
sail
salad
salmon
salon
salt
salute
same
sample
sand
satisfy
satoshi
sauce
sausage
save
say
scale
scan
scare
scatter
scene
scheme
school
science
scissors
scorpion
scout
scrap
screen
script
scrub
sea
search
season
seat
second
secret
section
security
seed
seek
segment
select
sell
seminar
senior
sense
sentence
series
service
session
settle
setup
seven
shadow
shaft
shallow
share
shed
shell
sheriff
shield
shift
shine
ship
shiver
shock
shoe
shoot
shop
short
shoulder
shove
shrimp
shrug
shuffle
shy
sibling
sick
side
siege
sight
sign
silent
silk
silly
silver
similar
simple
since
sing
siren
sister
situate
six
size
skate
sketch
ski
skill
skin
skirt
skull
slab
slam
sleep
slender
slice
slide
slight
slim
slogan
slot
slow
slush
small
smart
smile
smoke
smooth
snack
snake
snap
sniff
snow
soap
soccer
social
sock
soda
soft
solar
soldier
solid
solution
solve
someone
song
soon
sorry
sort
soul
sound
soup
source
south
space
spare
spatial
spawn
speak
special
speed
spell
spend
sphere
spice
spider
spike
spin
spirit
split
spoil
sponsor
spoon
sport
spot
spray
spread
spring
spy
square
squeeze
squirrel
stable
stadium
staff
stage
stairs
stamp
stand
start
state
stay
steak
steel
stem
step
stereo
stick
still
sting
stock
stomach
stone
stool
story
stove
strategy
street
strike
strong
struggle
student
stuff
stumble
style
subject
submit
subway
success
such
sudden
suffer
sugar
suggest
suit
summer
sun
sunny
sunset
super
supply
supreme
sure
surface
surge
surprise
surround
survey
suspect
sustain
swallow
swamp
swap
swarm
swear
sweet
swift
swim
swing
switch
sword
symbol
symptom
syrup
system
table
tackle
tag
tail
talent
talk
tank
tape
target
task
taste
tattoo
taxi
teach
team
tell
ten
tenant
tennis
tent
term
test
text
thank
that
theme
then
theory
there
they
thing
this
thought
three
thrive
throw
thumb
thunder
ticket
tide
tiger
tilt
timber
time
tiny
tip
tired
tissue
title
toast
tobacco
today
toddler
toe
together
toilet
token
tomato
tomorrow
tone
tongue
tonight
tool
tooth
top
topic
topple
torch
tornado
tortoise
toss
total
tourist
toward
tower
town
toy
track
trade
traffic
tragic
train
transfer
trap
trash
travel
tray
treat
tree
trend
trial
tribe
trick
trigger
trim
trip
trophy
trouble
truck
true
truly
trumpet
trust
truth
try
tube
tuition
tumble
tuna
tunnel
turkey
turn
turtle
twelve
twenty
twice
twin
twist
two
type
typical
ugly
umbrella
unable
unaware
uncle
uncover
under
undo
unfair
unfold
unhappy
uniform
unique
unit
universe
unknown
unlock
until
unusual
unveil
update
upgrade
uphold
upon
upper
upset
urban
urge
usage
use
used
useful
useless
usual
utility
vacant
vacuum
vague
valid
valley
valve
van
vanish
vapor
various
vast
vault
vehicle
velvet
vendor
venture
venue
verb
verify
version
very
vessel
veteran
viable
vibrant
vicious
victory
video
view
village
vintage
violin
virtual
virus
visa
visit
visual
vital
vivid
vocal
voice
void
volcano
volume
vote
voyage
wage
wagon
wait
walk
wall
walnut
want
warfare
warm
warrior
wash
wasp
waste
water
wave
way
wealth
weapon
wear
weasel
weather
web
wedding
weekend
weird
welcome
west
wet
whale
what
wheat
wheel
when
where
whip
whisper
wide
width
wife
wild
will
win
window
wine
wing
wink
winner
winter
wire
wisdom
wise
wish
witness
wolf
woman
wonder
wood
wool
word
work
world
worry
worth
wrap
wreck
wrestle
wrist
write
wrong
yard
year
yellow
you
young
youth
zebra
zero
zone
zoo`.split(`
`));var vo=12,Wk=4,Gk=/\u00ad|\u200c|\u200d|\u2060/g;function _c(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function qg(r){return ys.find(e=>e===r||r.length>=Wk&&e.startsWith(r))}function zk(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>_c(t).length>0&&_c(t).every(qg)).join(`
`)}function jg(r){return r.map((e,t)=>t===vo-1&&ys[ys.indexOf(e)^1]||e)}var ko=class extends Error{name="PhraseError"},zr=class r{isBound;#e;constructor(e,t){this.isBound=t,this.#e=ze(e)}static random(e){
return new r(Xs(16).map((t,n)=>n<15?t:t&-2|Number(e)),!e)}static parse(e){let t=e.normalize("NFKD").replace(Gk,""),n=_c(t).length,s=n>vo?zk(t):t,o=_c(s);if(o.length!==vo)throw new ko(`a recovery phras\
e has ${vo} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap((l,f)=>o[i.indexOf(f+1)]??[]),c=(i.length===vo&&a.length===vo?a:o).map((l,f)=>{let u=qg(l);if(!u)throw new ko(
`word ${f+1} is not one that a recovery phrase can have; check its spelling`);return u});for(let l of[!1,!0]){let f=(l?jg(c):c).join(" "),u=Fg(f,ys)&&new r(Lh(f,ys),l);if(u&&!(l&&u.isAdded))return u}throw new ko(
"a word of the recovery phrase is wrong, or two have changed places")}words(){let e=Dg(Te(this.#e),ys);return this.isBound?jg(e.split(" ")).join(" "):e}get isAdded(){return Number.parseInt(this.#e.slice(
-1),16)%2===1}recovery(){return new wt(b.recoverySeed(this.#e))}namer(){return new wt(b.namerSeed(this.#e))}first(){if(!this.isBound)return[this.signing(0),null];let e=b.boundSeed([[this.#e,0],!0]),{binding:t,
scalar:n}=$m(e,this.recovery().public,this.namer().public);return[new wt(an+n),t]}signing(e){return new wt(b.signingSeed([this.#e,e]))}};var Vk=E({binding:Zo,namer:B(v),home:B(ce(Ce,Oe))}),Kg=Dr(E({first:v,signing:v,certificate:B(hr),end:rn(Ca,Vk)}),({end:[r,e],...t})=>({...t,escrow:r,bound:e??null}),({escrow:r,bound:e,...t})=>({...t,end:[
r,e??void 0]})),Ih=r=>r.exportSeed().slice(-64),Xk={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the words, and who\
se they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",OtherRecovery:"\
you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key or home of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key has bee\
n replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks",NobodyToTell:"this device has no home and no grou\
p to take a new key; name your home, or open a group",UnprovenHome:"this device cannot show a group which home is yours; restore it from your home, or give your recovery phrase",Moved:"you have moved \
to another home, which cannot be called from here; use its page, or the command line"},ke=class extends Error{failure;name="KeyError";constructor(e){super(Xk[e]),this.failure=e}};function Bc(r){return kg(
Te(b.sealingKey(Ih(r))),new Uint8Array(12))}function $g(r,e,t){return{number:e,bytes:Bc(t).encrypt(se(vu,r))}}function Wg({bytes:r},e){try{return[Le(vu,Bc(e).decrypt(r))]}catch{return[]}}var Vt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t,n=new wt(
(e.bound?an:"")+e.first)){this.phrase=t,this.#e=e,this.first=n,this.#t=e.signing===e.first?this.first:new wt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.
restore(zr.random(!1),null).atHome(null)}static import(e){let t=e.trim();if(t.length!==64&&!t.startsWith(an))return new r(Le(Kg,Te(t)),null);let[n,s]=[new wt(t),t.slice(-64)];return new r({first:s,signing:s,
certificate:null,escrow:null,bound:null},null,n)}static restore(e,t){let n=e.recovery(),s=t?.notes.flatMap(l=>Wg(l,n)).find(l=>l.kind==="First"),[o,i]=e.isAdded?[s&&new wt(s.value),null]:e.first();if(!o)
throw new ke(t?"NoAccount":"NeedsHome");let a=r.of(o,e,t?.certificate.number??0,i&&{binding:i,namer:null,home:null});if(t&&t.certificate.signature!==a.certificate?.signature)throw new ke("NoAccount");
let c=t?.residence;if(c&&!It(n.public,b.residence({...c,user:o.public}),c.signature))throw new ke("NoAccount");return a}static of(e,t,n,s){let[o,i,a]=[e.public,t.recovery(),n===0?e:t.signing(n)],c={recovery:i.
public,appointment:e.sign(b.appointment([o,i.public])),number:n,key:a.public,signature:i.sign(b.certificate({user:o,number:n,key:a.public}))},l=t.isAdded?$g({kind:"First",value:e.exportSeed()},null,i):
null;return new r({first:Ih(e),signing:Ih(a),certificate:c,escrow:l,bound:s},t,e)}get isBound(){return this.#e.bound!==null}atHome(e){let[t,n]=[this.homeProof(e,ue),e?null:this.#r()];if(!t)return this;
let s=t.home&&[t.home,t.signature],o={binding:t.binding,namer:n?.exportSeed()??null,home:s};return new r({...this.#e,bound:o},this.phrase,this.first)}#r(){let e=this.#e.bound?.namer;return e?new wt(e):
this.phrase?.namer()??null}homeProof(e,t){let{bound:n}=this.#e;if(!n)return null;let[{binding:s},o]=[n,n.home&&n.home[0].server===e?.server?n.home:null],i=o&&`${o[0].addresses}`==`${e?.addresses}`?null:
this.#r();if(i)return{binding:s,home:e,signature:i.sign(b.homeProof([e,e?ue:t]))};if(!o)throw new ke("UnprovenHome");return{binding:s,home:o[0],signature:o[1]}}residence(e,t){if(!this.phrase)throw new ke(
"NeedsPhrase");return{serial:e,home:t,signature:this.phrase.recovery().sign(b.residence({user:this.public,serial:e,home:t}))}}export(){return ze(se(Kg,this.#e))}withRecovery(){if(this.certificate||this.
first.exportSeed().startsWith(an))throw new ke("OtherRecovery");return r.of(this.first,zr.random(!0),0,null)}unlocked(e){if(e.recovery().public!==this.certificate?.recovery)throw new ke("OtherPhrase");
return new r(this.#e,e,this.first)}replacement(e){if(!this.phrase)throw new ke("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new ke("Exhausted");return r.of(this.first,this.phrase,
t,this.#e.bound)}get keys(){let{certificate:e}=this;return{recovery:e&&b.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.certificate?.number?this.certificate:
null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"Appointing",value:n}:{kind:"First"}}sign(e){
return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>$g(o,t.number,this.#t));return{user:this.public,certificate:t,
notes:n?[n,...s]:s,markers:null,gap:null,residence:null}}sealMarkers(e){return Bc(this.#t).encrypt(Sg(e))}openMarkers(e){try{return Eg(Bc(this.#t).decrypt(e))}catch{return[]}}open(e){return e.notes.flatMap(
t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?Wg(t,n):[]})}};var Bh=r=>Object.freeze(r());function Yk(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function zg(r){if(!Yk(
r))throw new TypeError("Uint8Array expected")}function Nc(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function Vg(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function Jk(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function Xg(...r){return Jk(...r)}var Zk=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Gg=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),_h=8192;function Qk(r){let e=r.length;if(Gg!==void 0&&e>=12)return Gg.decode(
r);if(e<=_h)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=_h)t+=String.fromCharCode.apply(null,r.subarray(n,n+_h));return t}function Yg(r){if(Vg(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=Zk[r]-1;return{encode:t=>{zg(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function Jg(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],l=n[c];if(l===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
l}return Qk(i)},decode:o=>{Nc("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let l=o.charCodeAt(c),f=l<128?s[l]:-1;if(f===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=f}return a}}}function e1(r,e="="){return Vg(r),Nc("padding",e),{encode(t){for(;t.length*r%8;)t+=e;return t},decode(t){Nc("decode",t);let n=t.length;if(n*r%8)throw new Error("padding: invalid leng\
th");for(;n>0&&t[n-1]===e;n--)if((n-1)*r%8===0)throw new Error("padding: excess padding");return t.slice(0,n)}}}var t1=typeof Uint8Array.from([]).toBase64=="function"&&typeof Uint8Array.fromBase64=="function",r1=/[\t\n\f\r ]/,n1=(r,e)=>{Nc("base64",r);let t=e?"base64url":"base64";if(r.length>0&&r1.test(r))throw new Error(
"invalid base64");return Uint8Array.fromBase64(r,{alphabet:t,lastChunkHandling:"strict"})},s1=Bh(()=>Xg(Yg(6),Jg("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),e1(6)));var Nh=Bh(()=>t1?{encode(r){return zg(r),r.toBase64()},decode(r){return n1(r,!1)}}:s1);var So=Bh(()=>Xg(Yg(6),Jg("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var o1=E({group:v,tenure:T,hints:M(Ce),invites:M(ce(v,v))}),Zg=ce(mt,o1),i1=[1,2,3],Hc="guildhall:",Qg=4,a1={Scheme:`this is not an invite: an invite starts with "${Hc}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},pn=class extends Error{failure;name="LinkError";constructor(e){
super(a1[e]),this.failure=e}};function e0(r){return So.encode(Ot(r,Te(b.link(r)).subarray(0,Qg)))}function Pc(r){let{last:e,web:t=null}=r,n=e?[se(v,e),...t===null?[]:[se(me,t)]]:[];return Hc+e0(Ot(se(
Zg,[1+n.length,r]),...n))}function $n(r){if(!ot(r,A.pasteBytes))throw new pn("TooLarge");let e=r.split(new RegExp(Hc,"i"));if(e.length<2)throw new pn("Scheme");for(let t of e.slice(1).reverse()){let n=c1(
t);if(n)return n}throw new pn("Damaged")}function c1(r){let e=r.replace(/[^\w-]/g,""),n=So.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=n.subarray(0,-Qg);if(s.length>
0&&!i1.includes(s[0]??0)&&e0(s)===e)throw new pn("Version");let o=l1(n);if(!o||!(Hc+e).startsWith(Pc(o)))return null;if(o.hints.length>A.hints||!o.hints.every(or)||o.invites.length>A.entries)throw new pn(
"TooLarge");if(!ot(o.web??"",A.addressBytes))throw new pn("TooLarge");return o}function l1(r){try{let e=new ur(r),[t,n]=Zg.read(e);return{...n,last:t===1?null:v.read(e),web:t<3?null:me.read(e)}}catch{
return null}}function f1(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>A.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function or({addresses:r}){
return r.length>=1&&r.length<=A.addresses&&r.every(f1)}var u1=7168;function Eo(r){return r.kind==="Loss"&&r.value.order===null}function xs(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function mn(r){return r.kind==="Loss"&&r.value.order?.
value.settles||null}function bs({group:r,lastStrong:e},t){return{version:_n,group:r,after:e,server:t,overrules:null,settles:null}}function Hh(r,e){let t=r?.settles?.owner_keys.at(-1)??e.provisions.owner_key;
return r?.overrules??{owner:r?.settles?.owner??e.owner,owner_key:t}}function t0(r,e){if(x(e.kind!=="Genesis","Chain.Link"),e.kind==="Handoff")return h1(r,e);if(e.kind==="Loss")return p1(r,e);if(e.kind===
"Amendment")return m1(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>_t(s.owner_key,b.ownerChange,t)&&It(o.key,b.witness(t),n);return{named:t.value,holds:a,owner:i,
provisions:{...s,owner_key:i}}}function h1({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Link");let l=()=>_t(
r.owner_key,b.order,o)&&_t(a,b.succession,n)&&It(t.key,b.release(n),s),f=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:l,begins:u,provisions:{...r,
standby:f}}}function d1({records:r},e){let t=null;for(let n of r){if(n.kind==="Loss"&&t===e)return!0;let s=n.kind==="Amendment"?n.amendment.value.change:null;s?.kind==="Standby"&&(t=s.value)}return t===
e}function p1(r,e){let{group:t,last:n,provisions:s,tenures:o,current:i}=r,{tenure:a,server:c,key:l,number:f,copied:u,order:h,entrustment:d}=e.value,[{owner:p,owner_key:m},{overrules:g,settles:w}]=[Hh(
h?.value,r),{...h?.value}],y=f>i.loss&&f<=r.records.length+u1;if(x(a===o.length&&y&&!(g&&w),"Chain.Link"),h){let R=b.lossOrder(bs(r,c)),$=d!==null||d1(r,c)||o.some(P=>P.server===c);x($&&b.lossOrder({...h.
value,overrules:null,settles:null})===R,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===c,"Chain.Link");let k={version:_n,group:t,previous:n,tenure:a,server:c},S=()=>_t(c,b.loss,e)&&
(!h||_t(m,b.lossOrder,h))&&(d===null||It(i.key,b.entrustment(k),d)),I={server:c,key:l,loss:f,copied:u},L=s.has_standing_order&&(g?.has_standing_order??w?.keeps_standing_order??!0);return{named:e.value,
holds:S,begins:I,owner:p,provisions:{owner_key:m,has_standing_order:L,standby:null}}}function m1({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.value,i=o.kind==="Standby"?
o.value:null;x(i===null==(n===null),"Chain.Link");let a=()=>_t(r.owner_key,b.amendment,t)&&It(e.key,b.amendmentWitness([t,n]),s)&&(i===null||n===null||It(i,b.consent(t),n)),c={StandingOrder:"has_stand\
ing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function gn(r){return r.flatMap(e=>e.kind==="Genesis"?b.charter(e.charter.value):e.kind==="Handoff"?b.order(e.succession.value.order.value):e.kind==="Owner"?b.ownerChange(e.change.value):e.kind==="Ame\
ndment"?b.amendment(e.amendment.value):e.value.order?b.lossOrder(e.value.order.value):[])}function Uc(r){if(r.kind==="Genesis")return[r.charter.value.owner];if(r.kind==="Owner")return[r.change.value.owner];
let e=r.kind==="Amendment"?r.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:xs(r)?.owner_key;return t?[t]:mn(r)?.owner_keys??[]}function r0(r){return r.records.flatMap(Uc).filter((e,t,n)=>e!==
n[t-1])}function Dc(r,e){let[t,n]=[r0(r),r0(e)];return n.every((s,o)=>s===t[o])?t.slice(n.length):null}function wn(r,e){let t=r.partsFrom(e),n=t!==null&&[r,e].some(o=>o.records[t]?.kind==="Loss"),s=gn(
e.records).at(-1);return r.provisions.owner_key===e.provisions.owner_key||n&&Dc(r,e)!==null||gn(r.records).some(o=>o===s)}function Ph(r,e){let[t,n]=[r.contest(e),r.partsFrom(e)];if(t!=="Undecided"||n===
null)return t==="Longer"||t==="Wins";let s=n0(e,n)>n0(r,n);return r.provisions.owner_key===e.provisions.owner_key?s:wn(e,r)||s&&!wn(r,e)&&!o0(r,n)}function s0(r,e){return r.contest(e)==="Undecided"&&(Ph(
r,e)||wn(r,e))}function o0(r,e){let t;return r.records.some((n,s)=>(t=Uc(n).at(-1)??t,s>=e&&mn(n)!==null&&t===r.provisions.owner_key))}function n0(r,e){let t=r.records.slice(e).filter(c=>!Eo(c)),n=t.findLast(
c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?b.record(c):gn([c])),o=r.tenures.findLastIndex(({record:c})=>r.hashes.indexOf(c)<e),i=new Set(r.tenures.slice(o).map(({server:c})=>c)).
size>1;return[...[Number(o0(r,e)),n,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var i0=4;function a0(r,e){let t=e.flatMap(o=>{let i=r.partsFrom(o),a=wn(o,r)&&!wn(r,o)&&Dc(o,r)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[n]=t.sort((o,i)=>i.keys.length-o.keys.length),s=n?.keys.
length?n.rival:r;return{left:g1(r,t),carried:w1(r,t,s),owner:s.owner,owner_keys:n?.keys??[],keeps_standing_order:t.every(({rival:o})=>!wn(s,o)||o.provisions.has_standing_order)}}function g1(r,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...gn(i).reverse(),...Dh(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
h0(r)/i0))}function w1(r,e,t){let n=Math.floor(Fc(r)/i0);return e.flatMap(({rival:s,fork:o})=>{let i=se(M(gt),s.records.slice(o)).length<=n/e.length,a=s.records.findLastIndex(l=>i||Uc(l).length>0);if(a<
o||s.provisions.owner_key!==t.provisions.owner_key)return[];let c=se(M(gt),s.records.slice(o,a+1));return c.length>n&&s.last!==t.last?[]:(n-=c.length,{shared:o,records:c})})}function c0(r,{left:e,carried:t,
owner:n,owner_keys:s},o){if(e.length>h0(r)||d0(t)>Fc(r))return!1;let[i,a]=[t.map(o),s.at(-1)??r.provisions.owner_key];if(!i.every(l=>l?.provisions.owner_key===a))return!1;if(s.length===0)return n===r.
owner;let[c]=i;return c?.owner===n&&wn(c,r)&&`${Dc(c,r)}`==`${s}`}function l0(r,e,t){let n=gn(e.records).at(-1);return!!n&&r.left.includes(n)&&(f0(r,n)||wn(t(),e))}function f0({carried:r},e){let t=r.flatMap(
Ei);return gn(t).includes(e)||Dh(t).some(n=>f0(n,e))}function Ei(r){return Le(M(gt),r.records)}function Uh(r,e){let t=n=>u0([n]).some(s=>Ei(s).some(o=>b.record(o)===e||t(o)));return r!==null&&(r.has(e)||
r.records.some(t))}function u0(r){return r.flatMap(e=>xs(e)??mn(e)?.carried??[])}function Fc({records:r}){return A.overruledBytes-d0(u0(r))}function h0({records:r}){return A.leftOrders-Dh(r).reduce((e,t)=>e+
t.left.length,0)}function d0(r){return r.reduce((e,t)=>e+t.records.length,0)}function Dh(r){return r.flatMap(e=>mn(e)??[])}function p0(r){return r}var Fh=2,Vr=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=A.records,"Chain.TooLong");let[n,...s]=t;x(n?.kind==="Genesis"&&b.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:l,server:f}=o.value,
u={owner_key:l,has_standing_order:c===Fh,standby:null};x(c===_n||u.has_standing_order,"Chain.Version");let h={number:0,server:f,key:i,owner:l,record:e,loss:0,copied:null};return new r(e,[n],l,u,[h],h,
[e]).extend(s,[()=>_t(l,b.charter,o)&&It(f,b.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return x(n<=(t?.records.length??0),"Chain.Link"),t?(x(n+s.length<=A.records,"Chain.TooLong"),x(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof De)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.
slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=se(Nn,
{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.partsFrom(e);if(t===null)return e.records.length>this.records.length?
"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Eo));if(!n&&e.overrules(this,t))return"Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.
loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((n,s)=>n!==(e.hashes[s]??n));return t<0?null:t}get lastStrong(){return this.hashes[this.records.map(
Eo).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e,s=(o,i)=>{let a=i>=t&&mn(o);return a&&l0(a,e,()=>this.upTo(i+1))};return m0(this.records.slice(t)).some(o=>b.record(o)===n)||this.records.
some(s)}admitsOverruling(e){let t=e.records.length<=Fc(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===e.owner_key&&t.provisions.has_standing_order===e.has_standing_order&&
(this.records.slice(e.shared).every(Eo)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,n]=[e.shared,Ei(e)];return t>0&&this.fork({skipped:t,records:n})===t?this.upTo(t).followedBy(
n):null}catch(t){if(t instanceof De)return null;throw t}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>b.record(o)!==n[i]);return s<0?null:e+
s}upTo(e){let t=r.verify(this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=xs(o);x(!i||s.admitsOverruling(i),"Ch\
ain.Link");let a=mn(o);return x(!a||c0(s,a,c=>s.carriedRival(c)),"Chain.Link"),s.link(o,t)},this);return x(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,
provisions:a}=t0(this,e);x(n.group===this.group&&n.previous===this.last,"Chain.Link"),x(n.version===_n,"Chain.Version"),t.push(s);let c=b.record(e),l=o?{...o,number:this.tenures.length,owner:i,record:c}:
this.current,f=o?[...this.tenures,l]:this.tenures,[u,h]=[[...this.records,e],[...this.hashes,c]];return new r(this.group,u,i,a,f,l,h)}};function m0(r){return r.flatMap(t=>xs(t)??[]).map(Ei).flatMap(t=>[
...t,...m0(t)])}function jc(r){let{hint:e,name:t,web:n}=r.value;return or(e)&&ot(t,A.labelBytes)&&ot(n??"",A.addressBytes)&&_t(e.server,b.card,r)?r:null}var Oi={request:500,tail:2e3},vs=[3e4,6e4],jh=[6e4,12e4],Wn=5e3,Kc=[1500,2e3],$c=6e4,qh=5e3,Wc=5e3;function Tr(r){return 2e3<<Math.min(r,3)}function Kh(r,e=Wn){return Math.min(20*2**Math.max(r-1,0),e)}
function $h(r,e){return Math.floor(r*e/65536)}var qc=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){
return e>this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+$h(t-e,this.random)}afterBackoff(e,t){let n=Kh(e,t),s=Math.max(n-Wn*4/5,0);return this.after([s,n-s])}};var Wh=2**31-1;function Ct(r,e){return vr(new Promise(()=>{}),r,e).then(()=>{})}function vr(r,e,t){return new Promise((n,s)=>{let o=c=>l=>{clearTimeout(a),t.removeEventListener("abort",i),c(l)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),Wh),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function ft(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await vr(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function W(){return new AbortController().signal}function ks(r,e){return Kh(r,e)*Math.random()}function Gc(r,e){return Ct(ks(r,3e4),e).
catch(()=>{})}async function zc(r,e,t){for(let n=-1/0;r()>n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await Ct(s,t)}}var Gh={first:350,margin:100,page:1e4},Ss=A.statusPeriodMs*1.5,Vc=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?Gh.page-Ss:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,Gh.margin):Gh.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},Xc=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+A.firstStatusMs)},[l,f]=[0,!1];try{let u=fg(e.call({...t,connected:c}),d=>{l++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),f||n?.(d)}),h=async(d,p,m)=>{let g=performance.now()+d+Ss-A.statusPeriodMs,w=()=>Math.max(g,this.heardAt+Ss),y=async S=>{for(let I=-1;I!==l;await m(S))
await ft(L=>[zc(w,()=>o.timeoutMs(),L),p(L)],1/0,S),I=l},k=await ft(S=>[u.next(),y(S)],1/0,t.signal);if(!k)throw new Error("the tail fell silent");return k.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw mo(d.value);if(f=!s?.(d,i)&&d.kind!=="Status",f)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new tt(i,u,l>0)}}};var g0={bytesPerSecond:16e3,mostSeconds:4},y1=256,Oo=class extends Error{},Yc=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=y1&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Ai(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},Ai=class r{transport;server;addresses;isCrowded;path=new Vc;order=[];preferred=0;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...n];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new r(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let n=t.wanted?[se(ce(mt,ct),[Xa,se(am,t.wanted)])]:[],s=Ot(Uint8Array.of(Yo),se(om,e),...n),o=new Set,i=async c=>{for(let l=performance.now()+w0(s);;l=performance.now())await this.untilSilent(o,()=>l+
Ss,t,c),t.silent?.()},a=async c=>{let l=({address:f})=>(this.transport.inLineUntil?.(this.server,f)??0)>0;for(;;)await Ct(2*A.statusPeriodMs,c),[...o].some(l)&&t.inLine?.()};try{return await ft(l=>[this.
ask(s,o,t,l),i(l),a(l)],1/0,t.signal)}finally{for(let c of o)c.own.abort(),t.isErrand&&c.heardAt<0&&this.avoid(c.address)}}async ask(e,t,n,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:l}]=[
this,n],f=new Map;for(let u=0,h=0;;){let p=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(y=>!f.has(y)&&![...t].some(({address:k})=>k===y)),m;if(p!==void 0){let y=((o.
rtt?A.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),k=c?1/0:this.isCrowded&&!l||a==="history"?Ss:y-o.timeoutMs(),S=performance.now()+w0(e)+k,I=new Xc(o,this.transport,{server:i,address:p,lane:a,body:e},
n,S);t.add(I),m=I}else if(t.size>0)f.clear(),m={dueAt:performance.now()+ks(++h,2*A.statusPeriodMs),isLate:!1};else throw new ne([...f.values()]);let g=y=>this.untilSilent(t,()=>m.dueAt,n,y),w=await ft(
y=>[...[...t].map(k=>k.outcome.then(()=>k)),g(y)],1/0,s);if(w){let y=await w.outcome;if(t.delete(w),!(y instanceof tt))return this.win(y,t);this.avoid(w.address),f.set(w.address,y);let k=y.cause instanceof
ho&&t.size===0;if(c&&y.wasHeard||k||y.cause instanceof xc)throw new ne([...f.values()])}else p!==void 0&&([m.isLate,u]=[!0,u+1],this.avoid(p))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.
max(c+Ss,this.transport.inLineUntil?.(this.server,a)??0);return zc(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(n),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:n,
address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new Oo);this.disconnect([s])}return e}};function w0({length:r}){return Math.min(Math.floor(r/
g0.bytesPerSecond),g0.mostSeconds)*1e3}function Jc(r){if(r.kind==="Problem")throw mo(r.value);return r}async function ir(r,e,t,n){let s="Silent",o=()=>{s="Waiting"};try{return await ft(a=>[r({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new tt(`${n?.addresses}`,"no answer")]}}catch(i){let a=i instanceof ne?i.errors:[new tt(`${n?.addresses}`,i)];
return{outcome:a.some(({cause:l})=>it(l,"Busy")||it(l,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Mi=E({commits:vt,messages:vt});function Ao(r){return{...r,isLeft:!0}}function Lr(r){return{commits:r,messages:r}}function x0(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>he(c)===he(a)?c+1n:a,i);
switch(e){case"Full":return{commits:n,messages:rt(n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:rt(
i,o(r.messages))}}}}function b0(r,e){return e&&r!=="Full"?"Messages":"Full"}function v0(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function zh({commits:r,messages:e},t){
return{commits:qe(r,t),messages:qe(e,t)}}function Vh({commits:r,messages:e},t){return{commits:rt(r,t),messages:rt(e,t)}}function Es(r,e,t=e){return r&&{...r,...zh({...r,commits:qe(r.commits,t)},e)}}function k0(r,e){
return r&&{...r,commits:e.renumbered(r.commits),messages:e.renumbered(r.messages)}}function Xh(r,e,t){return y0(e,r)?t:y0(t,r)||x1(e,r)?e:b1(e,t)}function y0(r,e){return r?.commits===e?.commits&&r?.messages===
e?.messages&&r?.isLeft===e?.isLeft}function x1(r,e){return!r||!e?e!==void 0&&!e.isLeft:r.commits<e.commits||r.messages<e.messages}function b1(r,e){if(!r||!e)return r??e;let t={commits:rt(r.commits,e.commits),
messages:rt(r.messages,e.messages)};return[r,e].some(n=>n.isLeft&&n.messages===t.messages)?Ao(t):t}function qe(r,e){return r<e?r:e}function rt(r,e){return r>e?r:e}var S0=32,v1=200n,yn=2n**64n-1n,Ri=E({stream:v,position:F,id:v,tenure:T}),Zc=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-A.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===yn&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+v1);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var E0=4096,k1=E({record:v,position:F}),Yh=E({losses:M(F),base:F}),Jh=({losses:r,base:e})=>new Dn(r,e),A0=E({numberings:M(ce(v,Yh)),aside:M(ce(k1,Ri))});function M0(r,e){return(r.current.loss>0||e.current.
loss>0)&&!e.continues(r.current.record)}var Qc=class{numberings=new Map;aside=[];numbering(e){return this.numberings.get(e)??Dn.PLAIN}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.
push([{record:s.record,position:Ie(s,n.position)},n])}this.aside=this.aside.slice(-E0)}follow(e,t,n){let s=this.aside.filter(([o,i])=>i.stream===t&&S1(o,e,n));return s.length>0&&(this.aside=this.aside.
filter(o=>!s.includes(o))),{survivors:s.map(([,o])=>o),rewind:this.renumber(t,n)}}renumber(e,t){let n=this.numbering(e);return t.base>0n?this.numberings.set(e,t):this.numberings.delete(e),O0(n,t)}saved(){
return{numberings:[...this.numberings],aside:this.aside}}merge(e,{numberings:t,aside:n}){let s=new Map(t.map(([c,l])=>[c,Jh(l)])),o={ours:new Map,theirs:new Map},i=e&&Ie(e.current,0n);for(let c of new Set(
[...s.keys(),...this.numberings.keys()])){let[l,f]=[this.numbering(c),s.get(c)??Dn.PLAIN],u=l.base!==i&&(f.base===i||f.base>l.base),h=u?this.renumber(c,f):O0(f,l);h!==null&&o[u?"ours":"theirs"].set(c,
h)}let a=new Set(this.aside.map(([,{id:c}])=>c));return this.aside=[...this.aside,...n.filter(([,{id:c}])=>!a.has(c))].slice(-E0),o}};function O0(r,e){let t=r.parting(e);return t===null||e.position(t)-
t>r.base?null:qe(r.position(t),e.position(t))}function S1({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var Ci=5e3,E1=2e3,Mo=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t],this.noteWanted()}noteWanted(){!this.wanted||!Uh(this.chain,this.wanted)||
(this.chain?.has(this.wanted)||(this.leastTenure=0),this.wanted=null)}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.
max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[Zh(s),s]));this.hints=[...n.values()].slice(0,A.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.
server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){
return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,
this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new Wr;
if(this.evidence=n.evidence??this.evidence,(this.wanted&&Uh(n.chain,this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&
e.card&&or(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new un(n.evidence)}merged(e){try{return Vr.merge(this.group,this.chain,e)}catch(t){let n=t instanceof De&&["Chain.Link","Chain.Conflic\
t"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||(this.chain?.current.loss??0)>0,o=this.hasChangedBranch||s&&e.skipped>1;throw n&&o?new Error("its chain continues another branch"):t}}take(e,t){
this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),
s&&M0(s,e)&&(this.breaks++,this.crossed(s,e)),this.noteWanted();let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){
let i=jc(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>Zh(t)===Zh(e))?this.hints:[...this.hints.slice(0,A.hints-1),e]}sources(){
let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,
n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,A.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,
certificate:t.credential},c=b.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(b.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];
for(let n of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw ws(t)}searchLinks(){let e=this.user.links.to(ue,[{server:ue,
web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){
let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=Jc((await e.call(n,t)).first);x(s.kind==="Chain","Shape");let o=this.chain?.rival(s.
value)?.chain,i=o?.tenures.some(({copied:a,record:c})=>a!==null&&!this.chain?.has(c));if(o&&i&&this.chain?.contest(o)==="Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new Wr}async show(e){
let t={kind:"Witness",group:this.group,chain:this.known,statement:null};await ir(({signal:n})=>e.call(t,{signal:n}),E1,W())}async askOnce(e){let t=Math.min(Ci,this.user.timeLimitMs),{errors:n}=await ir(
({signal:s})=>this.ask(e,{signal:s}),t,W(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function Zh({server:r,addresses:e}){return`${r}@${e}`}function Ro(r,e){let{joined:t,floor:n,demoted:s,naming:o}=r;return{...r,joined:e.position(t),floor:e.position(n),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function O1(r,e){
let{origin:t}=r;return{...r,origin:t&&{...t,position:e.position(t.position)}}}function A1(r,e){let t=r.naming&&{...r.naming,position:e.position(r.naming.position)};return{...r,naming:t,created:e.position(
r.created)}}var R0={Roster:Ro,Bans:(r,e)=>e.position(r),Invites:O1,Channels:A1};function el(r,e){let t=e?Kr(e.content):"Message";if(t!=="Message"&&t!=="Purge")return r;let n=t==="Purge"&&e&&e.version>=lt;return BigInt.asUintN(64,r+1n+(n?1n<<40n:0n))}function Co(r){return BigInt.asUintN(
40,r)}function Os(r){return Co(r)-(r>>40n)}function tl(r){return 1n<<BigInt(r)}function C0({level:r,start:e}){return e+tl(r)}function M1(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%tl(s+1)===0n&&n+tl(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
tl(s)}return t}var Xr=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?C0(e):0n}root(){let e=ue;for(let t of this.peaks)e=t.root??=b.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:b.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=M1(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(C0).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function T0(r,e,{position:t,peaks:n,...s}){let o=Xr.EMPTY.fill(t,n);return x(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function Ti(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function Tt(r){return{stream:r.stream,position:r.position,id:b.commit(r)}}function Yr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function rl(r,{header:e,peaks:t,closing:n},s){
if(r.position>=s.tree.size-1n||!Yr(Tt(e),r))return!1;let o=Xr.EMPTY.fill(r.position,t);return o?.root()===e.tree&&s.tree.descendsFrom(o.push(r.id),n)}function As(r){return r.tenure+(r.class==="Seal"?1:
0)}function L0(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=b.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:As(e),time:i}}function Qh(r,e,t,n){return x(t?.size===
e.position&&t.root()===e.tree,"Link.Peaks"),x(b.state(n)===e.state,"Link.Roots"),L0(r,e,t,n)}function I0(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(e.end-1n,t):
null;x(o,"Link.Peaks");let i=s.reduce(B0,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(x(n.value.time>=r.time,"Link.Time"),Qh(r.group,n.value,o,i))}function _0(r,e){
x(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";x(!o||cn(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?Kr(e.entry.content):"Message",a=e.changes??[],c=({kind:h})=>re(
n)&&(h==="Citation"||h==="Extensions");x(i!=="Message"||a.every(c),"Link.Roots");let l=C1(r.roots,a),f=o?Wt(t,n,e.entry):ue,u={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.
content.kind==="Loss"?e.entry.content.tenure:r.tenure,time:e.time,class:i,messages:el(r.messages,o?e.entry:null),state:b.state(l),author:o?Mt(e.entry):e.author,entry:o?b.signedEntry([f,e.entry.signature]):
e.entry};return{header:u,digest:f,tip:L0(t,u,s,l)}}var R1=["Settings","Roster","Bans","Invites","Channels","Citation","Extensions"];function C1(r,e){let t=r,n=-1;for(let s of e){let o=R1.indexOf(s.kind),
i=B0(t,s);x(o>n&&b.state(i)!==b.state(t),"Link.Roots"),[t,n]=[i,o]}return x(t.citation>=r.citation&&t.members<Ys,"Link.Roots"),t}function B0(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"\
Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{...r,invites:e.value};case"Channels":return{...r,channels:e.value};case"Citation":return{
...r,citation:e.value};case"Extensions":return{...r,extensions:e.value}}}function nl(r,e,t=b.statement){let n=r.tenures[e.value.tenure];return x(n,"Tenure"),x(e.value.group===r.group&&_t(n.key,t,e),"Signature"),e}function sl(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&_t(t,b.flatStatement,e);return nl(r,e,n?b.flatStatement:b.statement)}function Ir(r,e,t){x(t.value.tenure===r.current.number,"Tenure");let n=nl(r,t);return x(n.value.request===e,"\
OtherRequest"),n}var T1=5;function N0(r,{tenure:e,time:t,signature:n},s){let o={group:r.group,tenure:e,time:t,request:null,heads:[],verdicts:[{kind:"Overloaded"}]};return e===r.current.number&&Math.abs(
t-s)<=T1&&_t(r.current.key,b.statement,{value:o,signature:n})}function H0(r,e,t){return t.kind!=="Verdicts"||!t.value.value.verdicts.some(({kind:n})=>n==="Joined")?!1:(Ir(r,b.ask(e),t.value),!0)}function P0(r,e,t){
x(t.kind==="Verdicts","Shape");let n=Ir(r,b.submit(e),t.value),{verdicts:s}=n.value;x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.kind==="Refused")return qr(c.value);
x(c?.kind==="Committed","Shape");let l=c.value;x(l.stream===i.stream&&l.entry===sg(r.group,i),"Receipt"),x(l.class===Kr(i.entry.content)&&l.author===Mt(i.entry),"Receipt"),x(!D0(l)||i.entry.content.kind===
"Decline","Receipt");let f=r.tenures[l.tenure];return x(f,"Receipt"),{...Tt(l),position:Ie(f,l.position)}});return{statement:n,results:o}}function Gn(r,e,t){x(t.kind==="Verdicts","Shape");let n=Ir(r,b.
ask(e),t.value),{heads:s,verdicts:o}=n.value;return x(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function ol(r,e,t){let{statement:n,verdict:s}=Gn(r,e,t);return x(s?.kind==="Refused"||
s?.kind==="Handoff","Shape"),{statement:n,verdict:s}}function il(r,e,t){x(t.kind==="Verdicts","Shape");let n=Ir(r,b.ask(e),t.value);return x(n.value.verdicts.length===0,"Shape"),{statement:n}}function ed(r,e=[]){
return{kind:"Check",held:b.heldHeads(r.map(({id:t})=>t).sort()),channels:e.toSorted()}}function U0(r,e,t,n){x(n.kind==="Verdicts","Shape");let s=Ir(r,b.ask(e),n.value),[{heads:o,verdicts:i},{operation:a}]=[
s.value,e];return i.length===0?{statement:s,heads:o}:(x(o.length===0&&i.length===1&&i[0]?.kind==="Current","Shape"),x(a.kind==="Check"&&a.held===ed(t).held,"Shape"),{statement:s,heads:t})}function D0({
state:r}){return r===ue}function Li({verdicts:r}){return r.flatMap(e=>e.kind==="Committed"&&!D0(e.value)?[e.value]:[])}function kr({value:r}){return[...r.heads,...Li(r).map(e=>Tt(e))]}function F0(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Gn(r,e,t)];x(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(A.ownSlots)];return x(i.every(([c],l)=>c>(i[l-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function td({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function Ii(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?td(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Ve(o.evidence)}var Ms=120;function _i({kind:r}){return r==="Message"?r:["Ban","Kick","Purge","Retract","Revoke"].includes(r)?"Removal":"Other"}function al(r){return _i(r)!=="Removal"&&!["Join","Accept","SetHome"].includes(
r.kind)}function cl(r){return!tr(r)&&!rr(r)&&r.kind!=="Create"}function Sr({content:r,annex:e}){return tr(r)||r.kind==="Create"?null:e.turn}var Jr=0;function j0(r,e){return r==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey"].includes(r)&&e?"Sign":["DeadlinePassed","Unsettled"].includes(r)?"Keep":r==="DeadlineTooFar"||r==="WrongTurn"?"\
Sign":"Fail"}function ll(r){return!["DeadlinePassed","NotMember","Unsettled"].includes(r)}function q0(r,e){return e>1?"Split":r==="Length"||r==="Circles"?"Fail":"Keep"}var K0=["Lost","Doubtful","Unsee\
n","Kept"];function $0(r,e,t){return!r||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function Bi(r,e){return e!==null&&String(se(Mr,r))===String(se(Mr,e))}function W0(r,e,t){return e<=r?"Keep":t?"Sign":
"Fail"}function G0(r){let e=r.findIndex(([t,n])=>t!==r[0]?.[0]||n!==r[0][1]);return e<0?r.length:e}function z0(r,e){return(Number(r.isDiscarded)-Number(e.isDiscarded)||r.signings-e.signings||r.changes-
e.changes)>0}var L1=de({Waiting:{},Sent:{record:v,position:vt},Refused:{refusal:ja},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:Uu}}),I1=E({position:vt,time:T,stream:v,record:v}),rd={id:me,number:F,signings:T,
changes:T,stream:v,authorHash:v,since:vt,lastDeadline:T,status:L1,addressed:B(Lt)},V0=E({...rd,isPlain:Se,kind:At("Message","Removal","Other"),unanswered:B(vt),intent:B(Mr),landings:M(I1),isMoot:Se,judged:B(
v),isTold:Se}),Rs={addressed:null,intent:null},fl={...Rs,status:{kind:"Discarded"}},nd={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function Ni(r,e){let{stream:t,entry:n}=e,
s=Mt(n);return{...nd,id:r??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:n.deadline,status:{kind:r===null?"Unknown":"Waiting"},addressed:e,isPlain:r===null,kind:_i(n.content)}}
var zn=({isPlain:r,id:e})=>`${Number(r)}${e}`,ut=({status:r})=>r.kind==="Waiting",Vn=({addressed:r})=>r?.entry.deadline??Jr,Xn=r=>Vn(r)!==Jr,xn=r=>Nt(r)?.kind==="Create";function Nt({addressed:r,intent:e}){
return r&&(e??r.entry.content)}function ar({addressed:r}){return r!==null&&Kr(r.entry.content)==="Purge"}function Cs({status:r,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(r.kind)&&
!e&&!t}function ul(r){let e=Nt(r);return e?.kind==="Message"?e.body.length:e?.kind==="Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function _r({addressed:r}){
return{unanswered:null,addressed:!r||r.entry.deadline===Jr?r:{...r,entry:{...r.entry,deadline:Jr}}}}function hl({addressed:r}){if(r?.entry.content.kind!=="Join")return{...Rs,isMoot:!0};let[{stream:e,entry:t},
n]=[r,r.entry.content];if(!n.profile.name)return{};let s={...n,profile:{...n.profile,name:""}},o={...t.annex,covers:t.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:e,entry:{...t,
content:s,annex:o,deadline:Jr}}}}function dl({status:r},{position:e,stream:t,record:n}){return r.kind==="Discarded"?{}:{status:{kind:"Sent",record:n,position:e},stream:t,isTold:!1}}function Hi(r,e){let{
position:t,stream:n,record:s}=e;return r.some(o=>o.position===t&&o.stream===n&&o.record===s)?r:[...r,e].sort((o,i)=>Number(o.position-i.position))}function X0(r,e){let t=({status:a,signings:c,changes:l})=>({
isDiscarded:a.kind==="Discarded",signings:c,changes:l}),[n,s]=z0(t(r),t(e))?[r,e]:[e,r],o={...n,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.landings.reduce(Hi,o.landings),isMoot:o.
isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...Rs}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,Vn(a),a.unanswered,a.landings.length,a.isMoot,a.judged,a.
isTold].join();return i(o)===i(r)?r:o}var Y0=r=>Xn(r)||r.landings.length>0;function _1({streams:r},e){return r.find(({state:t})=>t.head.stream===e)}function B1({storedMember:r,numbering:e},t){return r.floor<=e.index(t)}var pl=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:n,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(Y0);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,failures:[]};if(!o)return i;let a=await n.probe(W());if(await this.parts.erasures.readUnfollowed(a),i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.reviewed=i.breaks;
for(let c of e.due())this.takeUp(c);for(let[c,l]of e.queues()){let f=l.filter(Y0);try{f.length>0&&await this.search(c,f,a,i.breaks);for(let{authorHash:u}of f)i.searched.add(u)}catch(u){if(u instanceof
ne)throw u;i.failures.push(u)}}return i}takeUp(e){let{record:t,fates:n,user:s}=this.parts.requester,o=n.of(e)==="Doubtful"?"Unknown":"Lost";t.change(e,n.judging(ar(e)||!s.asksBeforeRepeating&&Nt(e)?"W\
aiting":o))}hasMetLoss(e){let{chain:t,fates:n,user:s}=this.parts.requester,o=e.addressed&&e.unanswered!==null&&Xn(e)?Sr(e.addressed.entry):null;return s.asksBeforeRepeating&&e.kind==="Message"&&o!==null&&
o!==t?.epoch&&!n.isJudged(e)}async search(e,t,n,s){let{reader:o,requester:i}=this.parts,a=_1(n,e)??await this.parts.erasures.readChannel(e,n);if(a&&(await this.readFor(e,t,s),a=await o.read(e,{kind:"F\
rom",start:0n,count:0},W())),s!==i.breaks)return;let{record:c,fates:l}=i;l.settle();for(let f of t){let u=c.latest(f);if(!u||!ut(u)||u.signings!==f.signings)continue;let h=Nt(u);if(u.isMoot||!h){c.change(
u,{status:{kind:"Lost"},isMoot:!0});continue}if(this.hasMetLoss(u)){c.change(u,l.judging("Unknown"));continue}let d=rr(h)?0:Vn(u),p=W0(d,n.statement.value.time,this.isWhole(u,a));p!=="Keep"&&c.change(
u,p==="Sign"?_r(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let n=Nt(e)?.kind;return ar(e)&&e.judged?!0:t?e.unanswered===null||B1(t,e.unanswered):n==="Join"||n==="Accept"?!0:n==="Create"?!e.
isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,n){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,c=t.some(({isPlain:m})=>m)?i.all():[],l=[...t,...c.
filter(m=>m.stream===e&&a.isDue(m))],f=({authorHash:m,since:g,addressed:w})=>{let y=this.searched.get(m);return y?.breaks===n&&y.stream===e?y.next:qe(g,(w&&i.retractedBy(w.entry)?.unanswered)??g)},u=l.
map(f).reduce(qe),h=l.filter(({landings:m})=>m.length>0),d=h.length>0?1/0:Math.max(...l.map(Vn)),p=l.every(({kind:m})=>m==="Message");for await(let m of s.pages(e,u,2n**64n-1n,W(),{ofMessages:p}))if(this.
parts.erasures.noteCommits(n,m),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>d))break;for(let m of this.searched.keys())i.find(m)||this.searched.delete(m);for(let{authorHash:m}of h)this.
searched.set(m,{breaks:n,stream:e,next:u})}};var Yn=2n**64n-1n;function St(r){return{kind:"Before",end:Yn,count:r}}function J0(r){return{kind:"MessagesBefore",start:0n,end:Yn,count:r}}function Ts({kind:r}){return r==="From"||r==="MessagesFrom"}function Pi({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function Z0({kind:r}){return r==="MessagesBefore"}function sd(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:
t}function Ls(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,o]=[sd(r,n),BigInt(Math.min(r.count,A.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.
end};let i=Ts(r)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function Q0(r,e,t){let n=Math.min(r.count,A.slots);return e-t>=n+A.pageOthers?0:Math.max(n-t,0)}var N1=8,od=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function ew({reader:r},e,t){let n=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;n.length>0;){let s=n.splice(0,N1),o=await Promise.all(s.map(i=>r.read(
e,{kind:"From",start:i,count:1},W()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&Jm(a))throw new od(i)}}async function ml(r,e,t){let[n,s]=[
r.requester.losses.numbering(e),[]];for(let o of t)for(let i of n.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await H1(r,e,i.start)||s.push(i);return s}async function H1({reader:r},e,t){let{page:[
n],state:s,member:o}=await r.read(e,{kind:"From",start:t,count:1},W());if(n?.position!==t)return t<o.floor;if(!n.entry?.annex.covers.some(Boolean))return!1;let{author:i}=n.entry;return(await r.members(
e,[i],W())).get(i)?.naming?.position===t||s.settings.namings.some(c=>c?.position===n.index)}function Ui({reader:r,requester:e},t){let n=r.heads.get(t),s=n&&e.chain?.tenures[n.tenure];return s?Ie(s,n.position):0n}async function id(r,e,t,n){let[{record:s,fates:o},i]=[r.requester,Nt(e)];if(!e.addressed||
!i)return;let{signer:a}=e.addressed.entry.annex;if((a.kind==="Certified"?a.value.number:0)<r.user.key.keys.number&&e.landings.length>0&&(i.kind==="Invite"||i.kind==="Offer"))return s.change(e,{status:{
kind:"Lost"},isMoot:!0});let l=P1(r,e)??await U1(r,e.stream,{...e.addressed.entry,deadline:t,content:i});if(n!==r.requester.breaks)return;if("kind"in l)return s.change(e,{...o.judging("Lost"),status:l,
isTold:l.kind==="Lost"});let[f,u]=[tw(r,e.stream,l),xn(e)?0n:Ui(r,e.stream)];s.change(e,{addressed:f,stream:f.stream,authorHash:Mt(f.entry),intent:l.content===i||Bi(l.content,i)?null:i,since:e.signings>
0||e.isPlain?qe(e.since,u):u,unanswered:u,lastDeadline:t,signings:e.signings+1})}function P1({reader:r,requester:e,directory:t},{isPlain:n,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)===
"Unseen";return n||r.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:r.heads.has(t.group)?"NoAccess":"NotMember"}}function tw({user:{key:r},directory:{group:e}},t,n){let s={...n,annex:{
...n.annex,signer:r.signerOf(n.content,t===e)}},o=s.content.kind==="Create"?ln(e,s):t;return{stream:o,entry:{...s,signature:r.sign(Wt(e,o,s))}}}async function U1(r,e,t){let{requester:n,reader:s}=r,[{chain:o,
record:i},a]=[n,n.losses.numbering(e)],c=o!==null&&a.base>0n&&a.base===Ie(o.current,0n),[{content:l,salt:f},u]=[t,cl(t.content)?o?.epoch??0:null];if(l.kind==="Purge"&&c){if(l={kind:"Purge",ranges:await ml(
r,e,l.ranges)},l.ranges.length===0)return{kind:"Lost"}}else if(l.kind==="Retract"&&c&&!a.has(l.position)){let h=i.retractedBy(t)?.landings.find(d=>a.has(d.position))?.position;if(h===void 0)return{kind:"\
Lost"};l={...l,position:h}}else if(tr(l)){let h=await n.turnFor(e,l);if(typeof h=="string")return{kind:"Refused",refusal:h};if(["Join","Accept"].includes(l.kind)&&h>(t.annex.turn??-1))return{kind:"Los\
t"};u=h}else if(l.kind==="Create"&&e!==r.directory.group)u=o?.current.number??null;else if(rr(l)){let{state:h}=await s.read(e,St(0),W());f=f.slice(0,16)+gc(h.tip.tree.size).slice(16)}return{...t,content:l,
salt:f,annex:{...t.annex,turn:u}}}function rw(r,{addressed:e,landings:t},n){if(!e)return!1;let[{stream:s,entry:o},{chain:i,losses:a}]=[e,r.requester];if(n==="StaleChain"&&o.content.kind==="Create")return o.
annex.turn!==i?.current.number;if(n==="StaleChain")return Sr(o)!==null&&Sr(o)!==i?.epoch;if(n==="WrongKey")return t.length>0&&tw(r,s,o).entry.signature!==o.signature;let[{content:c},l]=[o,a.numbering(
s)];return n!=="NoSuchTarget"||l.base===0n?!1:c.kind!=="Purge"?c.kind==="Retract"&&!l.has(c.position):!Bi(c,{...c,ranges:c.ranges.flatMap(f=>l.survivors(f))})}var D1=49152,F1=4,j1=5,wl=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new pl(e)}async rounds(e){let t;for(let[n,s]=[e.work(),0];n>0;n=e.work())if(t=(await this.round(e)).at(-1),s=e.
work()<n?0:s+1,s>j1)throw new ne([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),t??null}async round(e){let[{requester:t,keeper:n},s]=[this.parts,await this.reviewer.
review(e)];await this.signFronts(e,s);let o=new Set(gl(e,s).flat().filter(Xn));if(await n.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=gl(e,s).map(l=>nw(l,f=>o.has(
f))).values(),a=[],c=async()=>{for(let l of i)await this.send(l,s.breaks).then(f=>a.push(...f),f=>s.failures.push(f))};if(await Promise.all(Array.from({length:F1},c)),await n.persist(),s.failures.length>
0)throw s.failures[0];if(e.held().length>0)throw new nr;return a}async signFronts(e,t){let{requester:n,reader:s}=this.parts,o=a=>t.hasSnapshot||xn(a)||s.heads.has(a.stream);(!n.time.isKnown||![...e.queues().
values()].flat().every(o))&&await s.probe(W());let i=n.deadline();for(let a of gl(e,t))try{for(let c of a.filter(l=>!Xn(l)))await id(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.
push(c)}for(let a of gl(e,t).flat().filter(Xn))n.record.change(a,{unanswered:a.unanswered??Ui(this.parts,a.stream)})}async send(e,t){let[{requester:n,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.
makeRoomForReceipt(o.stream,W(),performance.now());let i=e.flatMap(({addressed:c})=>c??[]),a;try{a=await n.submit(i,{signal:W()},!0)}catch(c){if(!(c instanceof yt))throw c;let l=q0(c.quota.kind,e.length);
if(l==="Keep")throw c;return l==="Fail"&&n.record.change(o,{status:{kind:"OverQuota",quota:c.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[c,l]of a.entries())typeof l=="string"?await this.noteRefusal(
e[c],l,t):this.parts.spotChecks?.noteReceipt({...l,position:he(l.position)});return await this.parts.erasures.notePurged(i,a),a.filter(c=>typeof c!="string")}async noteRefusal(e,t,n){let[{record:s},o]=[
this.parts.requester,j0(t,rw(this.parts,e,t))];o==="Renew"?(await id(this.parts,e,Vn(e),n),this.parts.hastenOutbox()):o==="Sign"?s.change(e,{..._r(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):
o==="Fail"&&s.change(e,{...t==="NotMember"?{}:_r(e),status:{kind:"Refused",refusal:t}})}};function nw(r,e){let t=r.findIndex(n=>!e(n));return r.slice(0,t<0?void 0:t)}function gl(r,{searched:e}){let t=n=>[
Vn(n),n.addressed&&Xn(n)?Sr(n.addressed.entry):null];return[...r.queues().values()].map(n=>{let s=0;return nw(n.slice(0,Math.min(G0(n.map(t)),A.entries)),o=>{let i=s<D1;return s+=ul(o),i&&!o.isMoot&&(o.
landings.length===0||e.has(o.authorHash))})})}var q1=32,K1=32;function cd({tenures:r}){return r.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var sw=E({edition:T,loss:T,start:F,dates:M(ce(F,T)),rises:M(ce(F,Mi))}),ad=r=>Ie({loss:r},0n),Is=class r{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:n,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,n,[...s],[...o]]}noteDelivery(e,t){this.start=qe(this.start,e);let n=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[n];s?.[0]!==e&&(s?.[1]===t&&er(s[0])===er(e)?this.dates[n]=[e,t]:this.dates.splice(n+1,0,[e,t]),this.dates.length>q1&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([n,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return er(i)===er(n)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:n}){let s=([a,c])=>a-e||c.commits-t||c.messages-n;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:n}]);let[o,i]=this.rises;o&&i&&this.rises.length>K1&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([n])=>n<=e)+1);return t&&this.edition++,t}get end(){
return(this.dates.at(-1)?.[0]??-1n)+1n}hasMet({start:e,end:t}){return this.dates.some(([n])=>e<=n&&n<t)}settleShown(e,t){let n=[{start:0n,end:t.position(0n)},{start:ad(e+1),end:ad(er(this.dates.at(-1)?.[0]??
0n)+1)}].filter(s=>this.hasMet(s));return this.dates=this.dates.filter(([s])=>t.has(s)),[this.loss,this.edition]=[e,this.edition+1],n}settleUnseen(e){let t=c=>c===0||e.some(([l])=>l===c),n=t(this.loss)?
this.loss:0,s=([c,l])=>t(er(c))&&e.every(([f,u])=>f<=Math.max(er(c),n)||l<u),o=this.dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+
1];let a=this.dates.at(-1);return i&&{start:a?a[0]+1n:this.start,end:ad(er(i[0])+1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new r(e):this;this.start=qe(this.start,
e.start);for(let n of e.dates)this.noteDelivery(...n);for(let n of e.rises)this.noteRise(...n);return this}};var $1=1024,_s=class{streams=new Map;left=new Map;trails=new Map;constructor(e){if(!e)return;let t=e.saved();for(let[n,s]of[...t.left,...t.cursors])this.set(n,s);this.mergeTrails(t.trails)}get isResumed(){
return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(
e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[n]=this.left.keys();if(n&&this.left.size>$1)for(let s of[this.left,this.trails])
s.delete(n)}rewind(e,t,n){this.set(e,Es(this.progress(e),t,n))}mergeTrails(e){for(let[t,n]of e)this.trails.set(t,this.trails.get(t)?.merged(n)??new Is(n))}saved(){return{cursors:[...this.streams],left:[
...this.left],trails:[...this.trails]}}},ld=class extends _s{kept;bases=new Map;handling=null;loss=0;constructor(e){super(e),this.kept=e}trailsOf(e,t){return[this.trails,this.kept.trails].map(n=>{let s=n.
get(e)??new Is({loss:this.loss,start:t});return n.set(e,s),s})}noteDelivery(e,t){for(let n of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)n.noteDelivery(s,o.time)}confirmLosses(){
this.kept.mergeTrails(this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:n}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?
Es(this.progress(s),t.position):this.progress(s);n.set(s,Xh(o,n.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,n){super.rewind(e,t,n),this.bases.has(e)&&this.bases.set(e,Es(this.bases.get(e),t,n))}},
To=class{kept=new _s;released=new _s;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new ld(this.kept),this.session}confirm(){this.session?.
confirm()}clear(){[this.kept,this.isCleared]=[new _s,!0]}leave(e){let t=this.kept.get(e);t&&this.kept.set(e,Ao(t))}rewind(e,t,n=t){this.rewinds.set(e,Es(this.rewinds.get(e),t,n)??{commits:n,messages:t});
for(let s of[this.kept,this.released,this.session])s?.rewind(e,t,n)}renumber(e,t){for(let n of[this.kept,this.released,this.session])n?.rewind(e,t,t)}merge(e,t){for(let[s,o]of t?.ours??[])this.renumber(
s,o);let n=this.isCleared?[this.released]:[this.kept,this.released];for(let[s,o]of[...e.left.map(([i,a])=>[i,Ao(a)]),...e.cursors]){let[i,a]=[this.rewinds.get(s),t?.theirs.get(s)],c=a===void 0?o:Es(o,
a),l=i===void 0?c:Es(c,i.messages,i.commits);for(let f of n)f.set(s,Xh(void 0,f.progress(s),l))}for(let s of n)s.mergeTrails(e.trails)}release(){this.released=new _s(this.kept)}saved(e="kept"){return{
...this[e].saved(),isResumed:this[e].isResumed}}};function ow(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,b.appointment([r,e]),t],[e,b.certificate({user:r,number:n,key:s}),o]]}function iw({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?ow(r,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?ow(e.user,e.certificate):[]];if(e.kind==="Rehome"){let{user:l,recovery:f,residence:u}=e;a.push(
[f,b.residence({...u,user:l}),u.signature])}let c=l=>!o.has(l.join())&&o.add(l.join());return[[i?.key??r,s,n],...a.filter(c)]}var W1={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed",Locked:"locked"};function yl(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{
...r,guarded:n>=lt};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[W1[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||$r(e)===r.heir)?{...r,heir:null}:r}function aw(r){
if(r.kind==="Channel")return r.value.kind!=="Archive";if(r.kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;
return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function fd(r){return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+he(n)-he(t),0n)>A.purgePositions}
function xl(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind==="PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function cw(r,e,t){return r.closed&&aw(
e)?"GroupClosed":r.locked&&t==="Member"&&aw(e)?"Locked":r.read_only&&t==="Member"&&e.kind==="Message"?"ReadOnly":r.guarded&&t!=="Owner"&&fd(e)?"Guarded":null}function lw({content:{kind:r},annex:e}){return r===
"Message"||["Join","SetName","SetProfile"].includes(r)&&e.covers[0]?.kind==="Salt"}var bl=r=>[`Owner ${r}`,`Moderator ${r}`];function vl({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:fd(e)?`Eraser ${r}`:xl(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function hw(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function dw({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?bl(r):[...bl(r),"Floor"];if(e.kind==="PassOwnership")return bl(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:rr(e)?["Floor"]:[]}function fw({
author:r,content:e}){let t=`Moderator ${r}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${r}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${r}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function G1(r,{joined:e,joined_at:t}){return dw(r).includes("Floor")&&og(r)<e&&r.deadline<=t+A.deadlineS}function pw({group:r,
records:[e]},t){let n=e?.kind==="Genesis"?e.charter.value.salt:"";return yc(t===r?n:t)}function uw(r,e,t,n){let[{group:s,records:o,tenures:i},a]=[r,e!==r.group&&!re(e)],c=pw(r,e)!==null,l=o.flatMap(p=>p.
kind==="Owner"?[p.change.value.owner]:[]),f=new Set(a?[]:[...i.map(({owner:p})=>p),...l].flatMap(bl));if(re(e))for(let p of n??[])f.add(p);else c||f.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),
h=!1,d=p=>{let[{author:m,content:g},w]=[p,fw(p)];return w?w[1]===null||f.has(w[1]):g.kind==="Create"?a?ln(s,p)===e:m===i[0]?.owner:hw(f,vl(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||h&&(f.has(
`Invited ${g.user}`)||f.has(`Joined ${g.user}`))};for(let p of t){let m=fw(p),g=m?[m[0]]:dw(p);x(g.length>0&&d(p),"Warrant");for(let y of g)f.add(y);let w=p.content.kind==="PassOwnership"?p.content.user:
$r(p)??p.author;h||=f.has(`Owner ${w}`)&&[f,n].some(y=>y?.has(`Gone ${w}`))}return f}function z1(r,e,t){if(re(r)){let n=t.findIndex(({content:s})=>s.kind==="Set"&&s.value.kind==="RetentionS");return n<
0?t.length:n}return e?Math.max(0,t.findIndex(({content:n})=>n.kind==="Create")):0}function mw(r,e,t,n,s){let[o,i]=[e!==r.group&&!re(e),pw(r,e)],c=(!o||i!==null||t?.floor===0n?n:[]).flatMap(({entry:h})=>h?.
content.kind==="Purge"||h?.content.kind==="Expire"?[vl(h)]:[]);if(t?.floor&&i==="Full"&&x(s.some(h=>G1(h,t)),"Warrant"),c.length===0&&s.length===0)return[];let l=z1(e,o&&i!==null,s),f=l>0||re(e)?uw(r,
r.group,s.slice(0,l)):void 0,u=uw(r,e,s.slice(l),f);return x(c.every(h=>hw(u,h)),"Warrant"),s.map((h,d)=>({stream:d<l?r.group:e,entry:h}))}function kl({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*ud(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function gw(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function hd({entry:r},e){x(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}function dd({
entry:r,index:e},{losses:t}){if(r?.content.kind!=="Missing")return;let n=t.find(s=>he(s)+1n===e);x(n!==void 0&&r.content.ranges.every(({end:s})=>s<=n),"Entry")}var Jn=class{chain;signed=[];proofs=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n,s=!1){x(n!=="Full"&&!this.isOwedASlot,"Skipped");let o=I0(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,
o.messages],c=n==="Heads"||s&&Os(a)===Os(i),l=a===i||c&&Co(a)>Co(i);return x(l&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,n=A.slots){return this.linkEach(e,[...ud(new ur(t),n+1)],n)}linkEach(e,t,n){
x(t.length>=1&&t.length<=n,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Le(Wp,i);x(!(this.isOwedASlot&&gw(a)),"Skipped"),this.isOwedASlot=!1;let c=_0(s,a),{header:l}=c,[f,u]=[this.chain.tenures[s.
tenure],this.chain.tenures[l.tenure]];s=c.tip,x(f&&u,"Tenure");let[{stream:h,position:d},p,m]=[l,s.previous,s.roots.settings],g=a.kind!=="Withheld"&&a.changes.some(({kind:S})=>S==="Roster"),w=l.class!==
"Message"&&l.class!=="Purge"&&!gw(a),y={stream:h,position:Ie(u,d),index:d,id:p,header:l,settingsRoot:m,isSkippable:w,changesRoster:g};if(a.kind==="Withheld")return{...y,entry:null,purge:Ie(u,0n)+a.purge};
let{content:k}=a.entry;if(k.kind==="Loss"){let S=u.copied!==null&&u.number>f.number;x(S&&k.first_lost===Ie(f,d),"Tenure")}return this.checkEntry(a.entry,l),this.signed.push({entry:a.entry,digest:c.digest}),
Object.assign(y,{entry:a.entry,purge:a.kind==="Full"?null:Ie(u,0n)+a.purge})});return{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=Fr&&e.version<=Js,
"Malformed"),x(ag(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&x(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),x(!pi(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.
tenure+1];x(n.position===t.position&&n.previous===t.previous,"Seal"),x(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n},s=!1){let[o,i]=[[],new ur(t.slots)],a=T0(this.chain.group,
e,t.opening);for(let l of ud(new ur(n),1/0)){x(l,"Malformed");let f=Le(Pu,l),u=Math.min(Number(f.positions.start-a.tree.size),A.slots+1),h=this.linkEach(a,[...ud(i,u)],A.slots-o.length);o.push(...h.commits),
a=this.skip(h.tip,f,"Messages",s)}let c=this.link(a,i.take(i.left),A.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,n=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(
e.stream,{span:t,skips:n},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),i}single(e,t){let[n,...s]=this.span(e,t);return x(n&&s.length===0,"Shape"),n}justify(e,t,n,s){x(n.purges.length<=s.length,
"Shape");let o=n.purges.map(u=>this.single(e,u));pd(s,o);for(let u of[...s,...o])dd(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&hd(u,t);let[i,a]=[n.span.opening.position,s.at(-1)?.index??0n],
c=({index:u})=>i<=u&&u<a,l=o.filter(c).map(u=>{let h=s[s.findIndex(({index:d})=>d>=u.index)-1];return h&&h.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),f=new Map([...l,...s].map(
u=>[u.index,u]));return s.splice(0,s.length,...[...f.values()].sort((u,h)=>Number(u.index-h.index))),o.filter(u=>!c(u))}warrant(e,t,n,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of mw(this.chain,
e,t,n,s)){let{author:c,content:l}=a;this.signed.push({entry:a,digest:Wt(o,i,a)}),l.kind==="Join"&&this.proofs.push([l.invite,b.admission({group:o,stream:i,user:c}),l.proof])}}async finish(){let e=new Set,
t=this.signed.flatMap(({entry:n,digest:s})=>iw(n,s,e));return x(await fc([...t,...this.proofs]),"Author"),p0}};function pd(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===
null)continue;let s=t.get(n.purge-(n.position-n.index));x(s&&xw(s,n),"Withheld")}}function ww(r){let e=({header:t,entry:n},s)=>{let o=r[s-1];return o&&el(o.header.messages,n)!==t.messages};return r.filter(
e).at(-1)}function yw(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>Sl(s,t));return n?{...t,entry:null,purge:n.position}:t})}function bn({entry:r},e){return r?.
content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:null:r?.author===e&&["Create","Join","Accept"].includes(r.
content.kind)?e:null}function Sl(r,e){return e.header.class==="Message"&&xw(r,e)}function xw(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;
switch(o.kind){case"Retract":return o.position===n&&b.author([t.author,o.salt_hash])===s.author;case"Purge":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=n&&n<a);case"Expire":return s.class!==
"Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}var vn=class r{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Erasures")return t.
filter(s=>ar(s)&&(s.isPlain||s.judged||s.landings.length>0));if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let n=s=>!s.isPlain&&xn(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>zn(s)===zn(e)||!e.isPlain&&n(s))}work(){return this.requester.fates.settle(),this.items().filter(ut).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t,
record:n}=this.requester;return e.reviewed===t?!1:this.of!=="Erasures"?this.items().some(s=>e.of(s)==="Unseen"):n.all().some(s=>s.kind==="Removal"&&["Unseen","Doubtful"].includes(e.of(s)??""))}due(){return this.
items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outbox"||this.of==="Passing")&&new r(this.requester,"Erasures").work()>0}held(){let e=this.requester.
fates.firstUndecided(),t=n=>e&&e.number<n.number&&n.addressed&&al(n.addressed.entry.content);return this.items().filter(n=>ut(n)&&t(n))}queues(){let{fates:e}=this.requester;e.settle();let[t,n,s]=[new Map,
e.lostCircles(),new Set],o=new Set(this.held());for(let i of this.items().filter(ut))this.of!=="Erasures"&&!i.isPlain&&!xn(i)&&n.has(i.stream)||((o.has(i)||this.of==="Passing"&&i.kind!=="Removal")&&s.
add(i.stream),!s.has(i.stream)&&!t.get(i.stream)?.push(i)&&t.set(i.stream,[i]));return t}};var md=1024,V1=168*3600,X1=E({erasedAt:T,position:F}),bw=M(ce(v,E({texts:M(ce(v,X1)),numbering:Yh,next:B(F)}))),El=class{streams=new Map;add(e,t,n,s){let o=this.watch(e,t).texts;for(let[i,a]of n)o.has(
i)||o.set(i,{erasedAt:s,position:a});this.trim(s)}watch(e,t){let n=this.streams.get(e)??{texts:new Map,numbering:t,next:null};return this.streams.set(e,n),n}erasureOf(e,{stream:t,position:n,header:s,entry:o}){
let i=this.streams.get(t)?.texts.get(s.author);return!i||!o||i.position===n||o.content.kind!=="Message"&&(cn(o)||!o.annex.covers.some(Boolean))?null:o.author===e?{kind:"Retract",position:n,salt_hash:b.
salt(o.salt)}:{kind:"Purge",ranges:[{start:n,end:n+1n}]}}searchStart(e,t){let n=this.streams.get(e),s=[...n?.texts.values()??[]].map(a=>a.position).filter(a=>!t.has(a));if(!n||s.length===0)return null;
let o=n.numbering.parting(t),i=[o===null?null:t.position(o),n.next].filter(a=>a!==null);return(i.length>0?i:s).reduce(qe)}noteSearch(e,t,n){Object.assign(this.streams.get(e)??{},{numbering:t,next:n})}saved(){
return[...this.streams].map(([e,t])=>[e,{...t,texts:[...t.texts]}])}merge(e){for(let[t,{texts:n,numbering:s,next:o}]of e){let i=Jh(s),a=this.watch(t,i);for(let[c,l]of n)a.texts.set(c,l);o!==null&&a.numbering.
parting(i)===null&&(a.next=rt(a.next??0n,o))}this.trim(0)}trim(e){let t=[...this.streams.values()].flatMap(({texts:s})=>[...s].map(([o,i])=>({texts:s,author:o,...i})));t.sort((s,o)=>o.erasedAt-s.erasedAt||
Number(o.position-s.position));let n=Math.max(e,t[0]?.erasedAt??0);for(let[s,{texts:o,author:i,erasedAt:a}]of t.entries())(s>=md||n-a>V1)&&o.delete(i);for(let[s,{texts:o}]of this.streams)o.size===0&&this.
streams.delete(s)}};function vw(r,e){return r.find(Mt(e.entry))??r.push(Ni(null,e))}var gd=r=>r.isPlain&&r.landings.length===0,kw=({addressed:r},{entry:e})=>r?.entry.signature===e.signature;function Sw(r,e,t){let n=vw(r,
e);if(!gd(n)||n.unanswered!==null&&kw(n,e))return!1;let[s,o]=[e.entry.deadline,n.signings+1];return r.change(n,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),Ol(r,e.entry),
!0}function Ol(r,e){let t=r.retractedBy(e);t&&r.change(t,hl(t))}function Ew(r,e,t){let n=r.find(Mt(e.entry));n&&gd(n)&&kw(n,e)&&ll(t)&&r.change(n,{...Rs,status:{kind:"Refused",refusal:t},unanswered:null})}
function Di(r,e,t){Ow(r,vw(r,e),t),Ml(r,e.stream,e.entry.content)}function Ow(r,e,t){let n=Hi(e.landings,t),s=gd(e)?t.position:qe(e.since,t.position);n!==e.landings&&r.change(e,{...dl(e,t),landings:n,
since:s,unanswered:null})}function Aw(r,e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let{stream:i}=o,a=n.find(({state:c})=>c.head.stream===i)?.member;a&&Di(r,o,{position:a.joined,
time:a.joined_at,stream:i,record:e.current.record}),r.trim()}}function Mw(r,e,t,{stream:n,position:s,header:o,entry:i}){let a=!i||i.author===e?r.find(o.author):void 0,c=t?.tenures[o.tenure];a&&c&&Ow(r,
a,{position:s,time:o.time,stream:n,record:c.record}),a&&(!i||cn(i))&&r.change(r.latest(a)??a,hl(a)),i&&Ml(r,n,i.content),i?.author===e&&Ol(r,i)}function Rw(r,e,t){return r.all().some(n=>n.stream===e.stream&&
Al(Nt(n),t))?!1:(r.push({...Ni(null,e),status:{kind:"Waiting"},since:t}),!0)}function Al(r,e){return r?r.kind==="Purge"||r.kind==="Missing"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retrac\
t"?r.position===e:r.kind==="Expire"&&e<r.before:!1}function Ml(r,e,t){Kr(t)==="Purge"&&Rl(r,e,(n,{kind:s})=>Al(t,n)&&(s==="Message"||hi(t,he(n))))}function Cw(r,e){Rl(r,e,(t,{addressed:n})=>n!==null&&
lw(n.entry))}function Rl(r,e,t){r.changeAll(n=>n.addressed!==null&&(n.kind==="Message"||n.addressed.entry.annex.covers.some(Boolean))&&n.landings.some(o=>o.stream===e&&t(o.position,n))&&hl(n))}var Y1=16n,J1=8,Z1=2e3,Cl=class{parts;scope;repeating=null;constructor(e){this.parts=e,this.scope=new vn(e.requester,"Erasures")}repeat(){return this.scope.work()===0?null:(this.repeating??=this.parts.
courier.rounds(this.scope).finally(()=>{this.repeating=null}),this.repeating)}async review(e){let{erased:t,chain:n,breaks:s}=this.parts.requester;if(t.trim(e.statement.value.time),!n?.current.loss&&s===
0)return;let o=[...e.streams,...await this.readUnfollowed(e).catch(()=>[])];for(let{state:i,member:a}of o)this.revive(i.head.stream,a.role);await this.repeat()?.catch(()=>{});for(let i of o)await this.
search(i).catch(()=>{});await this.repeat()?.catch(()=>{})}async readUnfollowed(e){let[{erased:t,fates:n,losses:s},o]=[this.parts.requester,[]],i=t.saved().flatMap(([a])=>t.searchStart(a,s.numbering(a))===
null?[]:a);for(let a of new Set([...n.inDoubt(),...i])){let c=e.streams.every(({state:l})=>l.head.stream!==a)&&await this.readChannel(a,e);c&&o.push(c)}return o}async readChannel(e,{streams:t}){if(!(!re(
e)||t.length===0))return this.parts.reader.read(e,St(0),W()).catch(n=>{if(!(n instanceof q&&n.refusal==="NoAccess"))throw n})}revive(e,t){let{fates:n,record:s}=this.parts.requester,o=n.thwarted(e).filter(
i=>t!=="Member"||Nt(i)?.kind==="Retract");for(let i of o)s.change(i,{judged:null});return o.length>0}async search({state:{head:e},numbering:t}){let{erased:n,breaks:s}=this.parts.requester,[o,i]=[n.searchStart(
e.stream,t),t.position(e.position+1n)];if(o!==null){for await(let a of this.parts.reader.pages(e.stream,o,i,W(),{ofMessages:!0}))this.noteCommits(s,a);n.noteSearch(e.stream,t,i)}}noteCommits(e,t){let{
requester:n,user:s,directory:o}=this.parts,{record:i,erased:a,userKey:c}=n,l=f=>{Mw(i,c,e===n.breaks?n.chain:null,f);let[{stream:u,position:h,entry:d},p]=[f,a.erasureOf(c,f)];return p?Rw(i,uo(s.key,o.
group,u,p,Jr),h):d?.content.kind==="SetRole"&&d.content.user===c?this.revive(u,d.content.role):bn(f,c)!==null&&this.revive(u,"Member")};return t.filter(l).length>0}noteRetracted({stream:e,entry:{author:t,
content:n}}){n.kind==="Retract"&&this.noteErased(e,[[b.author([t,n.salt_hash]),n.position]])}noteErased(e,t){let{erased:n,losses:s,time:o}=this.parts.requester;n.add(e,s.numbering(e),t,Math.floor(o.guess()))}async notePurged(e,t){
for(let{stream:n,entry:{content:s}}of e.filter((o,i)=>typeof t[i]=="object")){if(s.kind!=="Purge")continue;let[o,i]=[Q1(s.ranges).values(),new AbortController],a=async()=>{for(let c of o)for(let{end:l,
count:f}=c;f>0&&c.start<l;){let u={kind:"MessagesBefore",start:c.start,end:l,count:f},{page:h}=await this.parts.reader.read(n,u,i.signal),d=h.filter(({header:p,position:m})=>p.class==="Message"&&Al(s,
m));this.noteErased(n,d.map(({header:p,position:m})=>[p.author,m])),[l,f]=[h[0]?.position??0n,f-h.length]}};await vr(Promise.allSettled(Array.from({length:J1},a)),Z1,W()),i.abort()}}};function Q1(r){let e=[];
for(let{start:n,end:s}of r){let o=e.at(-1);o&&n-o.end<Y1?o.end=s:e.push({start:n,end:s})}let t=md;return e.reverse().map(n=>{let s=Math.min(Number(n.end-n.start),t);return t-=s,{...n,count:s}})}var e2=3;function Tl(r,e){return((Number.parseInt(r.slice(0,8),16)^e)>>>0).toString(16).padStart(8,"0")+r.slice(8,16)}var Ll=r=>Tl(r,1),Tw=r=>r.survivors({start:0n,end:Yn}).map(({start:e})=>er(e));function Fi(r,e){
return r.find(({stream:t})=>t===e)?.next??0n}function Lw(r,e){return[...Tw(e).map(t=>Tl(r,t+2)),xo(r),Ll(r)]}function Il(r,e,t,n){let o=(e.base>0n?e.survivors({start:0n,end:t+1n}).slice(-e2):[]).map(({
start:i,end:a})=>({stream:Tl(r,er(i)+2),next:a,time:n}));return[{stream:xo(r),next:t+1n,time:n},...o]}function _l(r,e,t){let[n,s]=[Fi(r,xo(e)),Tw(t)];return s.includes(er(n))?n:s.map(o=>Fi(r,Tl(e,o+2))).
reduce(rt,0n)||n}function Iw(r,e,t,n){return{start:r.position(rt(r.index(e),t+1n)),end:r.position(n)}}function _w(r){return rt(Os(r.messages)-BigInt(r.class==="Message"),0n)}function Bw(r,e,{start:t,end:n},s){
return Math.max(Number(r)-e.filter(o=>t<=o&&o<n&&s.has(o)).length,0)}function Nw(r,e,t){let{statement:n,verdict:s}=Gn(r,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(or),"Shape"),{statement:n,verdict:s}}function Hw(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,Gn(r,e,t)];return x(n.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}function t2(r){if(!(r instanceof ne&&wr(r.errors).some(e=>it(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function ht(r,e,t,n){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let l=1;;l++){let f=await r.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,t2);if(f.kind===t)return f;if(o=f.kind==="Problem"?mo(f.value):new De("Shape"),f.kind!=="Proble\
m"||f.value.kind!=="Busy")return null;await Ct(Math.min(f.value.retry_after_ms,Wn)+ks(l),c)}},a=await ft(c=>[i(c)],n,W());if(a)return a;throw o instanceof _e||o instanceof xr?o:new ne([new tt(r.addresses.
join(),o)])}var r2=8;async function Bl(r,e,t){for(let n=0n,s=1;;s++)try{return void await ht(r,e(n),"Done",t)}catch(o){if(!(o instanceof _e&&o.problem.kind==="Overtaken"&&s<r2))throw o;n=o.problem.place}}var wd=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${A.records} records, so its server and its owner can no longer change`)}};function Ft({user:r},e){return r.links.
to(e.server,[e])}function Bs({directory:r}){if(!r.authority)throw new ne([]);return r.authority}async function Er({directory:r}){return r.chain??r.locate()}async function Xt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},Nw,{signal:W()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await Br(r,Bs(r))),{chain:a,homes:o}}async function Br({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await ht(t,s,"Chain",r.timeLimitMs)).value,t.server)}function kn({
key:r},e){if(e.owner!==r.public)throw new q("NotAllowed");return e}function jt(r,e){let{first:t,phrase:n}=r.key;if(kn(r,e).provisions.owner_key===t.public)return t;if(!n)throw new ke("NeedsPhrase");return n.
recovery()}function Pw({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function Nl({key:r},e){if(!r.certificate)return null;if(!r.phrase)throw new ke("NeedsPhrase");return{
certificate:r.certificate,signature:r.phrase.recovery().sign(e)}}async function Sn(r,e){let{key:t}=r.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new ke("Needs\
Phrase");let n=await Ns(r,e,{kind:"OwnerKey",value:t.certificate.recovery});return n.current.record===e.current.record?n:e}function En({group:r,last:e,records:t}){if(t.length>=A.records)throw new wd;return{
version:_n,group:r,previous:e}}async function Ns(r,e,t,n){let s=jt(r.user,e).signed(b.amendment,{...En(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s},i=await Br(r,Bs(r),o);
return i.last!==e.last&&await Hs(r),i}async function Hs({directory:r},e=r.sourceLinks()){let t=n=>r.show(n);await Promise.all(e.filter(({server:n})=>n!==r.chain?.current.server).map(t))}var n2=2e3;async function ji(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await Br(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await Ns(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new q("StaleChain")}async function Uw(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:W()}),e.member.role==="Owner"&&await ji(r))}async function Dw(r,e){r.user.key.certificate&&await ft(()=>[Uw(r,e).catch(
()=>{})],n2,W())}async function Fw(r,e,t){let{key:n,home:s,timeLimitMs:o}=r.user,i=await r.requester.presentKey({signal:W(),limitMs:o}).catch(f=>{if(!(f instanceof Bt&&f.block.what==="DeletedGroup"))throw f});
if(i&&i.later!==null)throw new q("WrongKey");if(!i||!i.mayRead&&!t)return;let[a,c]=[s?.server??null,t&&n.credential&&(s||n.isBound)],l=()=>c&&e.write(e.id,{kind:"SetHome",value:a});try{i.mayRead||await l();
let f=await e.snapshot(),[u]=f.streams;u&&u.member.profile.home!==a&&await l(),e.outbox.hasten(),await Uw(r,f)}catch(f){let u=f instanceof Ut?f.cause:f;if(!(u instanceof Bt||u instanceof yt&&!n.isBound))
throw f}}var jw=256,qi=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function qw(r){let{id:e,stream:t,authorHash:n,status:s}=r,[o,i]=[ut(r)||Cs(r)?Nt(r):null,["Lost","Unknown"].includes(s.kind)&&!Cs(r)],a={id:e,stream:t,authorHash:n,content:o,position:null,failure:null,
isNeedless:i};return r.isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind===
"Refused"?s.refusal:s.kind}]}var Kw=r=>[yt,Gt,nr].some(e=>r instanceof e),Hl=class{parts;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e){this.parts=
e,[this.saved,this.scope]=[e.requester.record,new vn(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,n){if(!ot(e,jw))throw new RangeError(`an id has at most ${jw} bytes`);if(/\p{Cs}/u.
test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!fo(n))throw new RangeError("the content is beyond the protocol's limits");if(tr(n)||rr(n))throw new RangeError("that co\
ntent is signed for the stream as it is now, so `write` it");let[s,{user:o,directory:i,requester:a,erasures:c}]=[this.saved.get(e),this.parts];if(s?.addressed&&!ut(s)&&a.fates.mayBeLost(s)&&this.saved.
change(s,a.fates.judging("Waiting")),!s){let l=uo(o.key,i.group,t,n,Jr),f=Le(Lt,se(Lt,l));Ol(this.saved,f.entry),c.noteRetracted(f),this.saved.add(e,f)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,n){
return this.add(e,t,{kind:"Message",content_type:"text/plain",body:Ur(n)})}async createCircle(e,t,n="SinceJoin"){return await this.add(e,ue,{kind:"Create",name:t,history:n,profile:{name:"",home:null}}),
(await this.landed(e).catch(o=>{if(o instanceof qi&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise((t,n)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.
isInUse||(o(),i?.status==="Sent"?t(i):n(new qi(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(e);return t&&qw(t)[0]}items(){return this.saved.all().flatMap(qw)}onChange(e){
return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,n]=[this.saved.get(e),this.get(e)];if(!t||!n||n.failure&&!n.content)throw new qi(n);return n.failure&&this.saved.change(t,
{...n.failure==="Unknown"?_r(t):{},...this.parts.requester.fates.judging("Waiting")}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,fl),this.
hasten(),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}async flush(e){let{directory:t,user:n}=this.parts,s=this.saved.all().filter(c=>!c.isPlain&&
ut(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.saved.latest(c)?.status.kind!=="Waiting"||Kw(this.problem)&&c.kind!=="Removal",i=()=>{},a=new Promise(
c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await vr(a,n.timeLimitMs,W()).finally(i))throw this.problem??new ne([])}close(){this.isClosed=!0,this.pause?.abort()}handOn(e){[e.isInUse,
this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.run()}))}async run(){let e=()=>this.scope.
work()+this.parts.erasures.scope.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=new AbortController;let n=this.saved.all().filter(ut);this.problem=await this.round().then(()=>null,
o=>o),this.changed(),n.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await Gc(++t,this.pause.signal)}this.pause=null}async round(){let{courier:e,erasures:t}=this.parts;await t.repeat();
try{this.scope.work()>0&&await e.round(this.scope)}catch(n){let s=new vn(this.parts.requester,"Passing");throw Kw(n)&&s.queues().size>0&&await e.round(s),n}}changed(){this.isTelling||(this.isTelling=!0,
queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var s2={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},yd=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${s2[t]}`),this.position=e,this.reason=t}};async function xd(r,e,t,n){Rl(e.record,t,u=>u===n);let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=e.
fates.moved(t,n,a);if(c!==void 0)return xd(r,e,t,c);let l=u=>new yd(n,u);if(n<o.floor){let[u]=await r.own(t,a.index(n));if(!u||a.position(u[0])!==n)throw l("BelowFloor");return{kind:"Retract",position:n,
salt_hash:u[1]}}if(s[0]?.position!==n)throw l(n>a.position(i.head.position)?"PastHead":"Lost");let{entry:f}=s[0];if(!f||cn(f))throw l("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))
throw l("NoMessage");if(f.author!==e.userKey)throw l("NotOwn");return{kind:"Retract",position:n,salt_hash:b.salt(f.salt)}}function Pl(r,e,t){let[{content:n,annex:s},o]=[e,yl(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[l,f]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||f==="Name")&&(u={...u,namings:[l,c]}),f==="Topic"&&(u={...u,namings:[a,l]}),a&&hi(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&hi(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return bd({...u,name:n.name},{kind:"History",value:n.history},t);case"BeginChannel":return bd(u,{kind:"History",value:n.value},t);case"Set":return bd(u,n.value,
t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.format+1};case"Loss":{let h=[...u.losses,n.first_lost];return x(h.length<=A.records,"Settings"),{...u,format:Math.max(u.format,lt),
seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}function bd(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":
return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"RetentionS":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(
r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),x(Vm(n),"Settings"),{...r,keys:n}}}}function $w(r,{recovery:e,number:t}){return{recovery:b.appointment([r,e]).slice(0,32),number:t}}function o2({author:r,annex:{signer:e}},t,n,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?$w(r,e.value):o;return{role:"Member",joined:t,joined_at:n,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function i2(r,e,t,n,s){let[{author:o,content:i,annex:a},
c]=[t,$r(t)],l=(u,h)=>{let d=r.get(u);d&&r.set(u,{...d,...h(d)})};c&&r.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&r.set(i.kind==="Add"?i.user:o,o2(t,n,s,e.full_since??n));let f=a.
covers[0]?{position:n,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":l(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:f}));break;case"SetName":l(o,({profile:u})=>({profile:{
...u,name:i.value},naming:f}));break;case"SetHome":l(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":l(i.user,({profile:u})=>({keys:$w(i.user,i.certificate),...i.
certificate.number>0&&{demoted:n,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Rehome":l(i.user,({profile:u})=>({profile:{...u,home:i.residence.home?.server??null}}));break;case"Cl\
ose":l(i.value.user,()=>({demoted:n}));break;case"SetRole":l(i.user,({demoted:u})=>({role:i.role,demoted:i.role==="Member"&&t.version>Fr?n:u}));break;case"PassOwnership":l(o,()=>({role:"Moderator"})),
l(i.user,()=>({role:"Owner"}))}}function Ww(r,e,t){let n=e;for(let{entry:o,index:i,header:a}of t)o&&(n=Pl(n,o,i),i2(r,n,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?ih(o.content):[]));for(let[o,
i]of r)i.naming&&s.has(i.naming.position)&&r.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function Gw(r){let e=b.mapLeaf(jr),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??ue;let i=a=>t(s.filter(
({path:c})=>(c>>o&1n)===a),o-1n);return b.mapBranch([i(0n),i(1n)])},n=[...r].map(([s,o])=>({path:BigInt(`0x${b.mapPath(s)}`),leaf:e([s,gs(o)])}));return t(n,255n)}async function vd(r,e,t){let[n,s,o]=[await r.read(t,St(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",W()))for(let h of u)s.set(...h);let{state:i,numbering:a}=await r.read(t,St(0));if(a.parting(
n.numbering)!==null)return vd(r,e,t);let[c,l]=[n.state.tip.tree.size,i.tip.tree.size];for await(let u of r.pages(t,a.position(c),a.position(l)))o.push(...u);if(BigInt(o.length)!==l-c)throw new q("NoAc\
cess");if(Ww(s,n.state.settings,o),Gw(s)!==i.tip.roots.roster)throw new ne([new tt("the group's authority",new De("Rows"))]);return{head:{...i.head,position:a.position(i.head.position)},members:new Map(
[...s].map(([u,h])=>[u,Ro(h,a)]))}}async function zw(r,e){let t=[];for(let n of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===n);t.push(...await a2(r,n,s).catch(()=>[]))}return t}async function a2({reader:r},e,t){let n=new Map(
t.map(i=>[Mt(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=Yn;;){let{page:a}=await r.read(e,{kind:"Before",end:i,count:A.slots},W());for(let{header:c}of a)n.delete(c.author);if(!a[0]||
a[0].header.time<s-A.deadlineS)break;i=a[0].position}let{member:o}=await r.read(e,St(0),W());return o.floor===0n||o.joined_at<s-Ms?[...n.values()]:[]}var Lo=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,l=f=>[(this.running??this.run(i(f))).then(()=>!0)];if(c<=0||!await ft(l,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
ne?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var c2=16,Ki={ms:1e3,leastBytes:65536,mostBytes:983040},Ul=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Ki.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,n){let s={enter:null};return this.calls.splice(n?this.calls.indexOf(n):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(l=>o(Promise.all(c.map(f=>this.add(f,s,t,l))))),c=>a(()=>i(c)))})}add(e,t,n,s){return new Promise(
(o,i)=>{let a=se(Lt,e),c=ze(Da(a)),l=this.unanswered.get(c)??{name:c,entry:e,signing:n,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,l),l.callers.push({call:t,resolve:o,
reject:i}),l.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=c2)return;let n=[...this.
requests].reduce((f,{bytes:u})=>f-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let f of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let h=f.hasLeft&&f.signing.
isRenewable&&f.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==Sr(f.entry.entry)||a&&!h||([i,a]=[Sr(f.entry.entry),h],s.length===A.entries||o+f.bytes>n&&!u))break;s.push(f),o+=f.bytes}let c=new Set(
[...this.requests].flatMap(f=>f.writes)),l=Math.min(...s.filter(f=>!c.has(f)).map(f=>f.since));l<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},l)}async run(e,t){let{signal:n}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:l})=>!l&&c.stream===o);return this.fail(i instanceof ne&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,n.signal,s+this.timeLimitMs-i+1),l=a.filter((h,d)=>c[d]==="DeadlinePassed"&&o[d]?.signing.isRenewable),f=l.length>0?await this.carrier.lapsed(l):[];for(let[h,d]of o.slice(
0,c.length).entries())d.entry===a[h]&&this.answer(d,c[h],f);let u=t*Ki.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,Ki.leastBytes),Ki.mostBytes)}catch(c){if(n.signal.aborted)
return;if(!(c instanceof Gt||c instanceof yt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let l of o)l.metFull=!0}}answer(e,t,n){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(n.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>n.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Ki.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var $i=5,Fl=class{parts;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t){this.parts=e,this.outbox=t;let{timeLimitMs:n}=e.user;this.timing=new Lo(n),this.writes=new Ul({makeRoom:(s,o,i)=>e.
reader.makeRoomForReceipt(s,o,i),send:(s,o,i)=>this.send(s,o,i),lapsed:s=>zw(e,s),now:()=>e.requester.time.guess()},n)}write(e,t){Dl(t);let n=Le(Mr,se(Mr,t));if(n.kind==="Purge")return this.writes.hold(
o=>this.writePurge(e,n,o));if(!tr(n))return this.writeSigned(this.signOwn(e,n));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,n,o)));return this.lastTurn=s.catch(()=>{}),s}purge(e,t){
Dl(t);let n=Le(Mr,se(Mr,t));return this.writes.hold(s=>ew(this.parts,e,n.ranges).then(()=>this.writePurge(e,n,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(n=>this.signOwn(e,n)))}writeTied(e,t,n,s){
let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,cg(c,t,n))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,n){t.kind==="L\
eave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),n)}catch(o){if(!(o instanceof q&&o.refusal==="WrongTurn"&&s<$i))throw o}}async writePurge(e,t,n){let{
requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),n)}catch(i){if(!(i instanceof q&&i.refusal==="NoSuchTarget"&&s.chain?.current.loss))throw i;await o.read(e,St(0),W());
let a={...t,ranges:await ml(this.parts,e,t.ranges)};if(Bi(a,t)||(Ml(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),n)}}async writeSigned(e,t){let{requester:n}=this.
parts,s=[],o=({stream:c,entry:l},f)=>n.signEntry(c,l.content,f,l.salt),i={isRenewable:!0,leaving(c){return s[0]=n.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[l,f]=[Sr(c.entry),n.chain?.epoch??
null];return l===null||l===f?null:o(c,f)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw br(s[0],a);return a}signOwn(e,t){let n=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,n&&cl(t))}async sign(e,t,n=!1){Dl(t),se(v,e);let{requester:s,reader:o}=this.parts;if(rr(t)){let{state:c}=await o.read(
e,St(0),W());return s.signEntry(e,t,null,gc(c.tip.tree.size))}let i=c=>tr(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,W()),t.kind==="Create"&&
e!==this.parts.directory.group)return s.signEntry(e,t,s.chain?.current.number??null);if(!tr(t))return s.signEntry(e,t,n?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a==
"number"?a:di)}async submit(e){if(e.length<1||e.length>A.entries)throw new RangeError(`submit 1 to ${A.entries} entries`);for(let t of e)Dl(t.entry.content),se(Lt,t);return this.verdicts(this.writes.submit(
Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){let n=await e.catch(s=>{let o=[ne,zt,xr,Gt,Bt,yt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof Error?
new Ut(t,s):s});for(let s of n)typeof s!="string"&&this.parts.spotChecks?.noteReceipt({...s,position:he(s.position)});return n}async send(e,t,n){let{requester:s,keeper:o,erasures:i}=this.parts,a=e.filter(
({entry:u})=>u.author===s.userKey);if(a.some(({entry:u})=>al(u.content))&&(await i.repeat(),s.fates.firstUndecided()))throw new nr;let c=a.filter(u=>Sw(s.record,u,Ui(this.parts,u.stream)));for(let u of c)
i.noteRetracted(u);s.record.trim();let l=c.length>0&&o.store!==null;l&&await o.persistRecord().catch(()=>{});let f=await s.submit(e,{signal:t,limitMs:n},!0);return await i.notePurged(e,f),l&&await o.persistRecord().
catch(()=>{}),f}async endLateLeaves({group:e,invites:t}){let{requester:n,reader:s}=this.parts;for(let o of n.record.all()){let{stream:i,addressed:a,unanswered:c}=o;if(!(i===e||t.some(([d])=>d===i))||c===
null||a?.entry.content.kind!=="Leave")continue;let{streams:f,statement:u}=await s.probe(W()),h=u.value.time<=a.entry.deadline&&f.find(({state:d})=>d.head.stream===i);if(h&&i===e)await this.write(e,{kind:"\
SetHome",value:h.member.profile.home}).catch(d=>{if(!(d instanceof yr))throw d});else if(h){let[d]=await this.submit([a]);if(typeof d=="string"&&!ll(d))throw br(a,d)}n.record.change(o,_r(o))}}};function Dl(r){
if(!fo(r))throw new RangeError("the content is beyond the protocol's limits")}var jl=class{addHint(e){if(!or(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(W()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return vd(this,this.parts.reader,e)}async create(e){
let[{user:t},[n]]=[this.parts,(await Er(this.parts)).records],s=n?.kind==="Genesis"&&yc(n.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof q&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await ji(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){for(let n=0;;n++){let{entry:s}=await this.sign(ue,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),o={stream:ln(this.id,s),entry:s},[i]=await this.submit([o]);if(typeof i!="st\
ring")return o.stream;if(i!=="StaleChain"||n===$i)throw br(o,i)}}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>A.entries)throw new RangeError(`a link in\
vites to 1 to ${A.entries} streams`);if(!(n>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=Xt(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(n),2**
32-1)),c=[...new Set(e)].sort((h,d)=>+(d===this.id)-+(h===this.id)).map(h=>[h,new wt]),l=c[0]?.[1].public,f=c.map(([h,{public:d}])=>{let p=i.then(m=>({kind:"Invite",key:d,terms:{expires:m,uses:s}}));return l&&
d!==l?this.writer.writeTied(h,l,d,p):this.writer.writeOnceKnown(h,p)}),u=(await Promise.allSettled(f)).filter(h=>h.status==="rejected");if(u[0])throw u.length<f.length?new fn(u[0].reason):u[0].reason;
return Vw(this.parts,await o,c.map(([h,d])=>[h,d.exportSeed()]))}async link(e){return Vw(this.parts,await Xt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.
write(e,{kind:"PauseInvite",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateInvite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.
write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){
return this.writer.writeOnceKnown(e,xd(this,this.parts.requester,e,t))}async purge(e,t){return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){
return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Se\
t",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(
this.id,{kind:"SetProfile",value:e})}};function Vw({user:r,directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,l=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??
[],n].flat(),f=l.filter((u,h)=>l.findIndex(({server:d})=>d===u.server)===h);return Pc({group:o,tenure:i.number,hints:f.slice(0,A.hints),invites:s,last:a,web:e.card?.value.web??null})}var ql={alone:1e4,relayed:6e5};function l2({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=ql;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function Xw(r,e){let[t,n]=[l2(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function Yw(r,e){let t=e-r*1e3;return Math.abs(t)<ql.alone?Math.max(t,0):null}function Jw({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,l)=>b.vouchNode(c<l?[c,l]:[l,c]),a=n.reduce(i,b.vouchLeaf(t));return o.has(t)?[r,b.vouch({witness:r,time:e,root:a}),s]:null}var Kl=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,n]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return n<6e4&&Math.abs(t-n)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Io()}};function Io(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var f2=1e3,Zw=["Soon","One","Now"],u2=1e4,Qw={least:30,most:3600},ey=E({first:T,last:T});function ty({first:r,last:e}){return Math.min(Math.max(e-r,Qw.least),Qw.most)}function h2(r,e){return{first:r?Math.
max(r.first,e-2*ty(r)):e,last:e}}function d2(r){let e=Io()-r.last;return e>=0&&e<ty(r)}var Wi=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},$l=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Zw):[]).map(({server:a})=>a).slice(0,Ya);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Zw).flatMap(c=>{let l=s.vouches.find(({witness:h})=>h===c.server),f=l?Yw(l.time,Date.now()):null;if(!l||f===null||f>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=Jw(l,i);return u?[{source:c,ageMs:f,claim:u}]:[]});if(!(a.length===0||!await fc(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:l}of a)this.heard(c,l);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let l=this.asked.get(c);return l?.awaited?[{server:c.server,asked:l}]:[]});o.length>0&&await vr(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(f2,n/2),s);let[{silences:i},a]=[this.directory,Io()];for(let{server:c,asked:l}of o.filter(({asked:f})=>f.awaited))l.awaited=null,i.set(c,h2(i.get(c),a));this.answered=new Wi}heard(e,t){this.asked.
set(e,{at:new Wi(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},l=f=>f===i?"Home":f===o?.current.server?"Authority":o?.tenures.some(u=>u.server===f)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(f=>{let u=this.asked.get(f),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(Xw(c,{standing:l(f.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new Wi,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=ir(l=>t.ask(e,{...l,isErrand:!1,isUrgent:!0}),u2,W(),e).
then(({outcome:l})=>{[o.isSilent,o.awaited]=[l==="Silent",null],o.failingSince=l==="Answered"?null:o.failingSince??o.at,l==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!(this.user.vouches&&e.server===t.usable?.provisions.standby)&&!n?.isSilent&&!(s&&d2(s))&&(o.awaited=a),this.asked.set(e,o)}};var Gi=1024,p2={Message:256,Removal:1024,Other:256,Unlanded:256},m2=262144,ry=E({items:M(V0),madeWay:F}),_o=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(zn(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(b.author([e,t.salt_hash])):void 0}add(e,t){let n=this.all().filter(({isPlain:s})=>!s);if(n.filter(ut).length>=Gi)throw new RangeError(`${Gi} entries are waiting in the outbo\
x already`);if(n.filter(Cs).length>=Gi)throw new RangeError(`${Gi} items of the outbox have failed; retry or discard some`);this.push(Ni(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(zn(t),t),this.changed(),t}change(e,t){let n=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!n)return;let s={...e,...t},o=s.signings+Number(ut(e)&&Cs(s));this.byKey.set(zn(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let n=e(t);n&&this.change(t,n)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[n,s]=[this.all(),new Map(e.map(i=>[zn(i),i]))],o=rt((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,X0(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=rt(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[rt(this.madeWay,t),rt(this.end,o)],this.trim(),(n.length!==this.byKey.size||this.all().some((i,a)=>i!==n[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
n,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,s.isPlain?ut(s)&&ar(s):ut(s)||Cs(s))continue;let[o,i]=[s.landings.length>0||s.status.kind==="Lost"?s.kind:"Unlanded",ul(s)],a=e.get(o)??{count:0,bytes:0};
e.set(o,a),a.bytes+=i;let c=++a.count>p2[o];(s.isPlain?c:t>Gi)?(this.madeWay=rt(this.madeWay,s.number+1n),this.byKey.delete(n)):s.addressed&&(c||i>0&&a.bytes>m2)&&this.byKey.set(n,{...s,...Rs})}}};var g2=E({record:v,position:F,time:T,addressed:Lt,bytes:T}),sy=E({own:M(g2),outbox:M(E(rd))});function ny({record:r,position:e,time:t,addressed:n}){return{position:e,time:t,stream:n.stream,record:r}}function oy({
own:r,outbox:e}){let[t,n]=[new _o,new Map(r.map(s=>[Mt(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,n.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,l=a?[ny(a)]:[];o.kind==="Sent"&&(l=Hi(l,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let f=s.addressed?.entry.deadline?s.since:null,u=c?_i(c.entry.content):"Messa\
ge";t.push({...s,...nd,isPlain:!1,kind:u,addressed:c,landings:l,unanswered:f})}for(let s of r)Di(t,s.addressed,ny(s));return t.saved()}var iy=7,ay={group:v,chain:$t,hints:M(Ce)},cy={...ay,heads:M(Ri),receipts:M(Ri),cursors:M(ce(v,Mi))},ly={...cy,isResumed:Se,left:M(ce(v,F))},fy={...ly,own:M(v),statements:M(ie(Zt)),unused:T,silences:M(
ce(_,ey))},uy={...fy,left:M(ce(v,Mi)),losses:A0},hy={...uy,record:ry,markers:M(ki),trails:M(ce(v,sw))},dy=E({...hy,erased:bw}),w2=E({...hy,readers:M(ce(T,T))}),y2=E({...uy,lists:sy,markers:M(ki)}),x2=E(
fy),b2={numberings:[],aside:[]},v2=E(ly),k2=E(cy),S2=E({...ay,heads:M(Bn),cursors:M(ce(v,F))});function zi({heads:r,receipts:e,own:t,statements:n}){let s=new Map(n.flatMap(a=>kr(a).map(({id:c})=>[`${a.
value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function Wl(r){return So.encode(se(ce(mt,dy),[iy,
{...r,unused:0}]))}function Sd(r){try{let e=So.decode(r.trim());if(e[0]===iy)return Le(dy,e.subarray(1));if(e[0]===6)return{...Le(w2,e.subarray(1)),erased:[]};if(e[0]===5){let{lists:t,...n}=Le(y2,e.subarray(
1));return{...n,record:oy(t),trails:[],erased:[]}}if(e[0]===4)return py(Le(x2,e.subarray(1)));if(e[0]===3)return kd(Le(v2,e.subarray(1)));if(e[0]===2){let t=Le(k2,e.subarray(1));return kd({...t,isResumed:t.
cursors.length>0,left:[]})}if(e[0]===1){let t=Le(S2,e.subarray(1)),n=t.chain.records.filter(({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=my(t.cursors);return kd({...t,heads:s,
receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is not a saved group, or it is from another version")}function kd(r){return py({...r,own:r.receipts.map(({id:e})=>e),
statements:[],silences:[],unused:0})}function py(r){return{...r,left:my(r.left),losses:b2,record:{items:[],madeWay:0n},markers:[],trails:[],erased:[]}}function my(r){return r.map(([e,t])=>[e,Lr(t)])}var gy=72,E2=A.deadlineS-60;function wy({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,A.mandateHomes),statements:[]}}var Ed=class extends Error{circles;name="\
CirclesMissing";constructor(e){super(`nothing was handed off: the server no longer shows ${e.length} of your circles, and you have not left them from here`),this.circles=e}};function O2({requester:r},e,t){
let n=r.record.all().filter(i=>Nt(i)?.kind==="Leave"),s=({stream:i,position:a})=>n.some(c=>c.stream===i&&c.landings.some(l=>he(l.position)>=a)),o=new Set(t.heads.map(({stream:i})=>i));return[...new Set(
e.filter(i=>!re(i.stream)&&!o.has(i.stream)&&!s(i)).map(({stream:i})=>i))]}async function yy(r,e,t,n){let{requester:s,reader:o,directory:i}=r,{value:a,hangUp:c}=await s.ask({kind:"Heads"},il,{signal:W()});
c();let{heads:l,receipts:f}=zi(o.saved()),u=f.toSorted((y,k)=>(k.statement?.value.time??0)-(y.statement?.value.time??0)),h=[...l,...u].filter(y=>y.tenure===t&&y.id!==ue),d=O2(r,h,a.answer.statement.value).
filter(y=>!n(y));if(d.length>0)throw new Ed(d);let[p,m]=[[],new Set],g=A.mandateHeads*gy;for(let{stream:y,statement:k}of[{stream:i.group,statement:a.answer.statement},...h]){if(k?.value.tenure!==t||m.
has(y))continue;let[S,{length:I}]=[A2(k.value,s.time.guess()),se(ie(Zt),k)];if(!(!S.includes(y)||I>g)){g-=I;for(let L of S)m.add(L);if(p.push(k)===A.mandateStatements)break}}let w=new Set(p.flatMap(kr).
map(({id:y})=>y));return{...e,statements:p,heads:h.filter(({id:y})=>!w.has(y)).slice(0,g/gy)}}function A2(r,e){let{heads:t,request:n,tenure:s,time:o}=r,i=n?t.map(({stream:c})=>({stream:c,time:o})):[],
a=Li(r).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+E2).map(({stream:c})=>c)}var Gl=5e3,M2=1024;async function Vi(r,e,t){try{return await t()}catch(n){if(n instanceof ne&&await Od(r,e))return t();throw n}}async function Od(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&zl(r,t.number,e,W())}async function by(r,e,t){let n=i=>r.requester.learnTime(i),s=async i=>{await zl(r,e,t,i).catch(()=>!1)||await Ad(r,e,t,i)},o=i=>[n(i),s(i).then(()=>n(i))];await Vi(r,t,()=>ft(
o,1/0,W()))}async function Ad(r,e,t,n){do await Ct(Gl,n);while(!await zl(r,e,t,n))}async function vy(r){let{chain:e,card:t}=r.directory,[n,s]=e?.tenures.slice(-2)??[];!n||!s||!t||s.copied!==null||n.server===
s.server||r.directory.isServedAfter(n.number)||await zl(r,s.number,{...t.value.hint,web:t.value.web},W(),r.user.key.public)}async function zl(r,e,t,n,s=null){let{user:o,directory:i}=r,a=i.chain?.tenures[e-
1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,l=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],f=async h=>{let d=await xy(r,o.links.to(a,l),{tenure:e-1,parcel:h,member:s},n);return d?.kind===
"Parcel"?d.value:null},u=s?await f(null):null;if(s&&!u)return!1;for(let h=0;h<M2;h++){let d=await xy(r,Ft(r,t),{tenure:e,parcel:u,member:s},n);if(d?.kind==="Chain")return i.learn(d.value,t.server).tenures[e]?.
server===t.server;if(d?.kind!=="Parcel"||(u=await f(d.value),!u))break}return!1}async function xy(r,e,t,n){let s=await Er(r),o={server:e.server,group:s.group,...t},a={kind:"Deliver",value:(t.member?r.
user.key.first:jt(r.user,s)).signed(b.delivery,o)};return(await ft(l=>[e.call(a,{signal:l}).catch(()=>null)],r.user.timeLimitMs+Gl,n))?.first??null}function Ae(r,e){return r<<e|r>>>32-e}function Md(r,e,t,n,s){let o=mh(r,e,!1);if(e&&(jn(o,t)||jn(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&jn(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var ky=4194304,Yt=1/4194304,R2=1/4294967296;function Sy(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*Yt),r[e+o]=i-t*ky}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*Yt),r[e]=s-t*ky;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function C2(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,l=20*s,f=20*o,u=20*i;r[12]=e*e+t*u+n*f+s*l+o*c+i*a,r[13]=e*t+t*e+n*u+s*f+o*l+i*c,r[14]=e*n+t*t+n*e+s*u+o*f+i*l,r[15]=e*s+t*n+n*t+s*e+o*u+i*f,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,Sy(r,12)}function Rd(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],l=r[6],f=r[7],u=r[8],h=r[9],d=r[10],p=r[11],m=r[12],g=r[13],w=r[14],y=r[15],k=r[16],S=r[17],I=20*f,L=20*u,R=20*h,$=20*
d,P=20*p,G=20*g,C=20*w,te=20*y,Q=20*k,U=20*S;for(let z=0;z<t;z+=8){let O=e[z],H=e[z+1],j=e[z+2],K=e[z+3],oe=e[z+4],fe=e[z+5],ae=e[z+6],Ee=e[z+7];n+=O&4194303,s+=(O>>>22|H<<10)&4194303,o+=(H>>>12|j<<20)&
4194303,i+=j>>>2&4194303,a+=(j>>>24|K<<8)&4194303,c+=K>>>14|262144;let Be=oe&4194303,st=(oe>>>22|fe<<10)&4194303,Ke=(fe>>>12|ae<<20)&4194303,Ze=ae>>>2&4194303,Ge=(ae>>>24|Ee<<8)&4194303,at=Ee>>>14|262144,
Pt=n*m+s*U+o*Q+i*te+a*C+c*G+Be*l+st*P+Ke*$+Ze*R+Ge*L+at*I,Et=n*g+s*m+o*U+i*Q+a*te+c*C+Be*f+st*l+Ke*P+Ze*$+Ge*R+at*L,Ln=n*w+s*g+o*m+i*U+a*Q+c*te+Be*u+st*f+Ke*l+Ze*P+Ge*$+at*R,is=n*y+s*w+o*g+i*m+a*U+c*Q+
Be*h+st*u+Ke*f+Ze*l+Ge*P+at*$,qs=n*k+s*y+o*w+i*g+a*m+c*U+Be*d+st*h+Ke*u+Ze*f+Ge*l+at*P,Ks=n*S+s*k+o*y+i*w+a*g+c*m+Be*p+st*d+Ke*h+Ze*u+Ge*f+at*l,$s=Pt*Yt|0,Ws=Et*Yt|0,Gs=Ln*Yt|0,zs=is*Yt|0,ou=qs*Yt|0,iu=Ks*
Yt|0,wa=(Pt&4194303)+iu*20,ya=(Et&4194303)+$s,xa=(Ln&4194303)+Ws,as=(is&4194303)+Gs,Me=(qs&4194303)+zs,Re=(Ks&4194303)+ou;n=(wa&4194303)+(Re>>>22)*20,s=(ya&4194303)+(wa>>>22),o=(xa&4194303)+(ya>>>22),
i=(as&4194303)+(xa>>>22),a=(Me&4194303)+(as>>>22),c=(Re&4194303)+(Me>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function Vl(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],l=r[9],f=r[10],u=r[11],h=20*
a,d=20*c,p=20*l,m=20*f,g=20*u,w=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),k=r[2]+((t>>>12|n<<20)&4194303),S=r[3]+(n>>>2&4194303),I=r[4]+((n>>>24|s<<8)&4194303),L=r[5]+(s>>>14|o),R=w*i+y*g+k*m+S*
p+I*d+L*h,$=w*a+y*i+k*g+S*m+I*p+L*d,P=w*c+y*a+k*i+S*g+I*m+L*p,G=w*l+y*c+k*a+S*i+I*g+L*m,C=w*f+y*l+k*c+S*a+I*i+L*g,te=w*u+y*f+k*l+S*c+I*a+L*i,Q=R*Yt|0,U=$*Yt|0,z=P*Yt|0,O=G*Yt|0,H=C*Yt|0,j=te*Yt|0,K=(R&
4194303)+j*20,oe=($&4194303)+Q,fe=(P&4194303)+U,ae=(G&4194303)+z,Ee=(C&4194303)+O,Be=(te&4194303)+H;r[0]=(K&4194303)+(Be>>>22)*20,r[1]=(oe&4194303)+(K>>>22),r[2]=(fe&4194303)+(oe>>>22),r[3]=(ae&4194303)+
(fe>>>22),r[4]=(Ee&4194303)+(ae>>>22),r[5]=(Be&4194303)+(Ee>>>22)}function Cd(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,
r[8]=(t>>>12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&C2(r)}function Ey(r,e,t,n){Sy(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],l=r[5],f=s+5,u=f>>>22;f&=4194303;let h=o+
u;u=h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=l+u;u=g>>>20,g&=1048575;let w=-u,y=~w;s=s&y|f&w,o=o&y|h&w,i=i&y|d&w,a=a&y|p&w,c=c&
y|m&w,l=l&y|g&w;let k=0;for(let S=0;S<4;S++){k=(S===0?(s|o<<22)>>>0:S===1?(o>>>10|i<<12)>>>0:S===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|l<<14)>>>0)+e[S]+Math.floor(k*R2);let L=k|0;t[n+S*4]=L,t[n+S*4+1]=L>>>
8,t[n+S*4+2]=L>>>16,t[n+S*4+3]=L>>>24}}function Xi(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],l=r[3],f=e[0],u=e[1],h=e[2],d=e[3],p=e[4],m=e[5],g=e[6],w=e[7],y=s,k=t[0],S=t[1],I=t[2],L=i,R=a,$=c,P=l,G=f,C=u,te=h,Q=d,U=p,z=m,O=g,H=w,j=y,K=k,oe=S,
fe=I;for(let Ee=0;Ee<o;Ee+=2)L=L+G|0,j=Ae(j^L,16),U=U+j|0,G=Ae(G^U,12),L=L+G|0,j=Ae(j^L,8),U=U+j|0,G=Ae(G^U,7),R=R+C|0,K=Ae(K^R,16),z=z+K|0,C=Ae(C^z,12),R=R+C|0,K=Ae(K^R,8),z=z+K|0,C=Ae(C^z,7),$=$+te|
0,oe=Ae(oe^$,16),O=O+oe|0,te=Ae(te^O,12),$=$+te|0,oe=Ae(oe^$,8),O=O+oe|0,te=Ae(te^O,7),P=P+Q|0,fe=Ae(fe^P,16),H=H+fe|0,Q=Ae(Q^H,12),P=P+Q|0,fe=Ae(fe^P,8),H=H+fe|0,Q=Ae(Q^H,7),L=L+C|0,fe=Ae(fe^L,16),O=
O+fe|0,C=Ae(C^O,12),L=L+C|0,fe=Ae(fe^L,8),O=O+fe|0,C=Ae(C^O,7),R=R+te|0,j=Ae(j^R,16),H=H+j|0,te=Ae(te^H,12),R=R+te|0,j=Ae(j^R,8),H=H+j|0,te=Ae(te^H,7),$=$+Q|0,K=Ae(K^$,16),U=U+K|0,Q=Ae(Q^U,12),$=$+Q|0,
K=Ae(K^$,8),U=U+K|0,Q=Ae(Q^U,7),P=P+G|0,oe=Ae(oe^P,16),z=z+oe|0,G=Ae(G^z,12),P=P+G|0,oe=Ae(oe^P,8),z=z+oe|0,G=Ae(G^z,7);let ae=0;n[ae++]=i+L|0,n[ae++]=a+R|0,n[ae++]=c+$|0,n[ae++]=l+P|0,n[ae++]=f+G|0,n[ae++]=
u+C|0,n[ae++]=h+te|0,n[ae++]=d+Q|0,n[ae++]=p+U|0,n[ae++]=m+z|0,n[ae++]=g+O|0,n[ae++]=w+H|0,n[ae++]=y+j|0,n[ae++]=k+K|0,n[ae++]=S+oe|0,n[ae++]=I+fe|0}var On=Uint32Array.of(1634760805,857760878,2036477234,1797285236),qt=new Uint32Array(8),Nr=new Uint32Array(3),Zn=new Uint32Array(4),T2=Zn.subarray(1),Qn=new Uint8Array(64),Je=new Uint32Array(Qn.buffer),
_y=new Uint8Array(4096),Oy=new Int32Array(_y.buffer),An=new Float64Array(18),Ps=new Uint32Array(4),Td=new Uint8Array(16);function pt(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var L2=4294967294*64;function Ay(r){if(r>L2)throw new Error("arx: counter overflow")}function My(r,e,t){r.length!==32&&Rt(r,32,"arx key");for(let n=0;n<
8;n++)qt[n]=pt(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)Zn[n]=pt(e,n*4);Xi(On,qt,T2,Je,Zn[0]),qt[0]=Je[0]-On[0]|0,qt[1]=Je[1]-On[1]|0,qt[2]=
Je[2]-On[2]|0,qt[3]=Je[3]-On[3]|0,qt[4]=Je[12]-Zn[0]|0,qt[5]=Je[13]-Zn[1]|0,qt[6]=Je[14]-Zn[2]|0,qt[7]=Je[15]-Zn[3]|0,Nr[0]=0,Nr[1]=pt(e,16),Nr[2]=pt(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");Nr[0]=pt(e,0),Nr[1]=pt(e,4),Nr[2]=pt(e,8)}}function Ry(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(Gr&&((r.byteOffset|e.byteOffset)&3)===0){let i=gi(r),a=gi(e),c=n/4;for(let l=0;l<
c;l+=16,s++){Xi(On,qt,Nr,Je,s);for(let f=0;f<16;f++)a[l+f]=i[l+f]^Je[f]}}else for(let i=0;i<n;i+=64,s++){Xi(On,qt,Nr,Je,s),Gr||yi(Je);for(let a=0;a<64;a++)e[i+a]=r[i+a]^Qn[a]}let o=t-n;if(o>0){Xi(On,qt,
Nr,Je,s),Gr||yi(Je);for(let i=0;i<o;i++)e[n+i]=r[n+i]^Qn[i]}}function Cy(r){let e=r.length,t=0;if(e>=128&&Gr){let o=e-e%32;if((r.byteOffset&3)===0)Rd(An,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);_y.set(r.subarray(t,t+i)),Rd(An,Oy,i>>>2),t+=i}Oy.fill(0)}}let n=e-e%16;for(;t<n;t+=16)Vl(An,pt(r,t),pt(r,t+4),pt(r,t+8),pt(r,t+12));let s=e-n;if(s>0){Je.fill(
0,0,4);for(let o=0;o<s;o++)Qn[o]=r[n+o];Vl(An,pt(Qn,0),pt(Qn,4),pt(Qn,8),pt(Qn,12))}}function Ty(r,e,t,n,s){let o=e?e.length:0,i=Gr&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)Ps[a]=pt(s,16+a*4)>>>
0;Cd(An,pt(s,0),pt(s,4),pt(s,8),pt(s,12),i)}else Xi(On,qt,Nr,Je,0),Ps[0]=Je[4],Ps[1]=Je[5],Ps[2]=Je[6],Ps[3]=Je[7],Cd(An,Je[0]|0,Je[1]|0,Je[2]|0,Je[3]|0,i);o>0&&Cy(e),r.length>0&&Cy(r),Vl(An,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),Ey(An,Ps,t,n)}function Ly(r){qt.fill(0),Nr.fill(0),Zn.fill(0),Je.fill(0),An.fill(0),Ps.fill(0),r&&Td.fill(0)}function Iy(r){return r===
void 0?void 0:Rt(r,void 0,"AAD").subarray(0,r.length)}function I2(r){return(e,t,n,...s)=>(xi(s,!0),{encrypt(o,i){let a=Iy(n),c=o.length;Ay(c);let l=Md(c+16,i,e,t,a),f=l.subarray(0,c);try{My(e,t,r);let u=o;
return i&&jn(o,f)&&o.byteOffset<f.byteOffset&&(f.set(o),u=f),Ry(u,f),Ty(f,a,l,c),l}finally{Ly(!1)}},decrypt(o,i){let a=Iy(n),c=o.length-16;Ay(c);let l=Md(c,i,e,t),f=o.subarray(0,c),u=o.subarray(c);try{
if(My(e,t,r),Ty(f,a,Td,0),!Ec(u,Td))throw new Error("invalid tag");let h=f;return i&&jn(f,l)&&f.byteOffset<l.byteOffset&&(l.set(f),h=l),Ry(h,l),l}finally{Ly(!0)}}})}var By=Oc({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},I2(!1));var _2="00".repeat(64),B2=ce(v,M(Oe));function Yl(r){return{...r,entries:r.entries.slice(0,1)}}var Xl=class{to;#e;#t;constructor(e,t=new wt){this.to=e,this.#e=t.public;try{let n=on.utils.toMontgomerySecret(
Te(t.exportSeed()));this.#t=ze(jm.getSharedSecret(n,on.utils.toMontgomery(Te(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Yl(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,l)=>l?{...c,entry:{...c.entry,signature:_2}}:c),s=se(B2,[b.submit({...e,entries:n}),t]),o=b.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=By(Te(o),new Uint8Array(12)).
encrypt(Ot(se(T,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var Bo=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function Ny(r,e,{head:t,known:n,page:s}){let o=s&&N2(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[Tt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function N2(r,e,t){try{let{commits:n,lastRun:s}=new Jn(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[l,f]=[c(s.tree),c(Hy(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:f,start:o,before:l,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof De)return null;throw n}}function Hy(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Py({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[Xr.EMPTY.fill(r.position,e),Xr.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(Tt(r).id).descendsFrom(
Hy(a,s),o)}function Jl({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Uy(r){let e=Le(Nn,r),t=Vr.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return x(p&&m,"Signatur\
e"),x(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind!=="BeyondSeal"){let[u,h]=[sl(t,e.first),sl(t,e.second)],
d=H2(u,h,e),[p,m]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return x(d&&p&&p.loss===m?.loss,"NoConflict"),{stream:d.stream,position:Ie(p,d.position),tenures:[u.value.tenure,h.value.tenure]}}
let n=sl(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=Wt(t.group,o,i);x(i.author===t.tenures[s]?.key&&It(i.author,c,i.signature),"Signa\
ture");let l=kr(n).find(u=>u.stream===o&&u.position>a.position);x(l,"NoConflict");let f=Ie(t.tenures[s]??t.current,l.position);return{stream:o,position:f,tenures:[s,s]}}function Ld(r){return b.precedents(
r).slice(0,32)}function H2(r,e,t){if(t.kind==="OtherPast")return U2(r,e,t.past);if(t.kind!=="Rollback")return P2(r,e);let[{ask:n,precedents:s},{request:o,tenure:i,heads:a}]=[t,e.value],c=s.signatures.
includes(r.signature)&&b.nonce(Ld(s)).startsWith(n.nonce)&&o===b.ask(n)&&i===r.value.tenure,l=f=>a.some(({stream:u,position:h})=>u===f.stream&&h<f.position);return kr(r).find(f=>c&&l(f))}function P2(r,e){
let t=kr(e);return kr(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function U2(r,e,t){let n=Tt(t.header),s=e.value.heads.some(o=>Yr(o,n))&&Py(t);return kr(r).
find(o=>s&&Jl(t,o))}var D2=4096,Zl=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Dy({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function Fy(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var Ql=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[l,f]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Zl(l?.retentionS,"Ent\
ry"),h=new Zl(l?.isFull,"Membership"),d=l?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,w]=[m.entry?.content,Dy(m)];if(g?.kind==="Create"||g?.kind==="BeginChannel")for(let k of[u,h])
k.set(void 0);h.claim(Fy(d,w)),w&&h.set(w.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),d=m.settingsRoot,d===t.roots.settings&&(u.
claim(n.retention_s),h.claim(n.full_since!==null)),m.index===o&&o>0n&&!re(t.stream)&&h.claim(s<o);let y=this.edges.get(m.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(Fy(d,y?.next))}this.edges.
size>=D2&&this.edges.clear();let p=Dy(a);this.edges.set(a.header.previous,{...l,retentionS:u.first,isFull:h.first,next:p}),this.edges.set(c.id,{...f,retentionS:u.latest,isFull:h.latest,root:d})}};var Id=A.slots,_d=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Id)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:l},f]=[t,$r(t)],u=vl(t)!==null&&!(l.kind==="Set"&&l.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),l.kind==="SetRole"&&l.role==="Memb\
er"?a.add(l.user):l.kind==="SetRole"||l.kind==="PassOwnership"?a.delete(l.user):l.kind==="Loss"?a.clear():f&&a.add(f)}},Zr=class{entries=new Bo;rights=new Map;deposed=new Map;settings=new Ql;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new _d;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&pi(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(Id)}checkRight(e,{header:t,entry:n,stream:s,id:o}){t.position===0n&&!re(s)&&!this.rights.has(s)&&
this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:xu});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.
owner:void 0,l=n.author===e.tenures[t.tenure]?.key;x(F2(i,n,c)||l&&j2(i,n),"Entry"),K2(i,n)}i.last=o,i.roles.size>Id&&this.rights.delete(s)}}};function F2({roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){
return s.kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:cw(t,s,r.get(n)??"Member")?!1:xl(s)?r.get(n)==="Owner":!q2(s)||r.has(n)}function j2({roles:r,rules:e},{content:t}){if(t.kind!=="PassO\
wnership")return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function q2(r){return r.kind==="Set"?r.value.kind!=="Key":r.kind==="Channel"?!0:["\
Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function K2(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,$r(e)];if(r.rules=yl(r.rules,e),o&&
t.delete(o),s.kind==="Create"&&t.set(n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&t.set(n,"Moderator"),
s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(r.retentionS=
s.value.value)}var $2=4096,ef=class{receipts=new Zc;disputed=new Map;hindsight=new Zr;proof=null;rollback=null;heads=new Bo;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of kr(t))this.note(e,o,s,t);for(let o of n)
this.note(e,kl(o),s,null);this.heads.trim($2)}receive(e){let{tenure:t}=e.value;for(let n of Li(e.value))this.receipts.receive(n,{...Tt(n),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{
stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||n.stream!==s||n.position<=o?null:se(Nn,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{
stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],a=i.value.heads.flatMap(({stream:c},l)=>{let[f,u]=[n.streams[l],[t.get(c)??[],this.receipts.
of(c)].flat()];return(f?Ny(e,c,f):[]).flatMap(h=>u.flatMap(d=>d.statement&&Jl(h,d)?[{first:d.statement,past:h}]:[]))});for(let{first:c,past:l}of a.sort((f,u)=>u.first.value.tenure-f.first.value.tenure)){
let f=jy({kind:"OtherPast",group:s,records:o,first:c,second:i,past:l});if(this.proof=f??this.proof,f)return}}keepRollback({group:e,records:t},n,s,o){if(o.kind==="Snapshot")for(let i of new Set(n.flatMap(
({statement:a})=>a??[])))this.rollback??=jy({kind:"Rollback",group:e,records:t,first:i,second:o.statement,...s})?.evidence??null}clear(){this.hindsight=new Zr;for(let e of[this.heads,this.disputed,this.
receipts])e.clear()}forget(e,t){this.hindsight=new Zr,this.receipts.remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){
let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;let l=`${i} ${a}`,f=this.heads.get(l),u=f?.statement,h=p=>new Ve(p&&o?se(Nn,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(f&&
f.id!==c)throw h(u);let d=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(d)throw h(d.statement);u||this.heads.set(l,{id:c,signer:s,statement:o})}};function jy(r){let e=se(Nn,r);try{return{evidence:e,
tenures:Uy(e).tenures}}catch(t){if(t instanceof De)return null;throw t}}function qy(r){let e=r.filter(({statement:t})=>t).sort((t,n)=>Number(t.position-n.position));return[...new Map(e.map(t=>[t.stream,
t])).values()]}var W2=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],tf=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:n,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(n),c=a.base===Ie(o.current,0n)?a.has(e):null,l=o.tenures.slice(o.tenures.findIndex(f=>f.record===s)+1);return $0(o.has(s),c,l.
some(({copied:f})=>f!==null&&f<=t))}of({landings:e}){let t=e.map(n=>this.ofLanding(n));return K0.findLast(n=>t.includes(n))}mayBeLost(e){let[t,{kind:n,status:s,judged:o}]=[this.of(e),e];return t?s.kind!==
"Discarded"&&(t==="Lost"||t==="Doubtful"):n==="Message"&&s.kind==="Unknown"&&o!==null}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}judging(e){return{status:{kind:e},judged:this.
sight.chain?.current.record??null,isTold:!1}}isDue(e){return ut(e)?!1:e.status.kind==="Sent"?this.mayBeLost(e):ar(e)&&!this.isJudged(e)&&(e.status.kind==="Lost"||this.mayBeLost(e))}listed(e){let{addressed:t,
landings:n,unanswered:s,since:o,lastDeadline:i}=e,a=e.isTold&&(e.isMoot||ar(e)||this.isJudged(e)),c=!e.isPlain&&(ut(e)||!this.sight.user.asksBeforeRepeating);if(!t||c||a||!this.mayBeLost(e))return null;
let{content:l}=t.entry;if(l.kind==="PassOwnership"&&l.record&&l.user===this.sight.chain?.owner)return null;let{position:f,time:u}=n.at(-1)??{position:s??o,time:i-Ms};return{position:f,time:u,addressed:t,
isCertain:this.of(e)==="Lost"}}lost(){return this.record.all().flatMap(e=>this.listed(e)??[])}inDoubt(){return this.record.all().flatMap(e=>{let t=this.of(e);return ar(e)&&(this.isDue(e)||!e.isTold&&t===
"Lost")||t==="Unseen"||t==="Doubtful"?e.stream:[]})}thwarted(e){return this.record.all().filter(t=>{let n=t.status.kind==="Refused"?t.status.refusal:t.status.kind;return t.stream===e&&W2.includes(n)&&
ar(t)&&this.mayBeLost(t)})}firstUndecided(){return this.record.all().find(e=>e.kind!=="Removal"||!e.addressed||ar(e)||this.of(e)!=="Lost"?!1:["Refused","OverQuota"].includes(e.status.kind)?!this.isJudged(
e):!e.isMoot)}at(e,t){return this.record.all().findLast(({landings:n})=>n.some(s=>s.stream===e&&s.position===t))}moved(e,t,n){if(!n.has(t))return this.at(e,t)?.landings.find(s=>n.has(s.position))?.position}messagesIn(e,t,n){
let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<n);return[...new Map(o.map(i=>[i.position,i])).values()]}settle(){this.record.
changeAll(t=>{let n=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return n!==void 0&&!(t.status.kind==="Sent"&&t.status.position===n.position)&&dl(t,n)});let e=this.lostCircles();this.record.changeAll(
t=>{let n=e.get(t.stream);return!t.isPlain&&ut(t)&&!!n&&{..._r(t),stream:n,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().filter(n=>!n.isPlain&&xn(n))){let n=t.status.kind==="S\
ent"?t.stream:null;if(n||ut(t))for(let{stream:s}of t.landings)s!==n&&e.set(s,n)}return e}};var Bd=class{homes;hasMore;notes;latest;residence;gap;constructor(e,t){this.homes=e,this.hasMore=t;let n=e.flatMap(o=>o.held??[]),s=n.flatMap(({vault:o})=>o.gap??[]);this.notes=n.flatMap(({notes:o})=>o),
this.latest=n.map(({keyring:o})=>o).sort((o,i)=>i.keys.number-o.keys.number)[0]??null,this.residence=n.flatMap(({vault:o})=>o.residence??[]).sort((o,i)=>Number(i.serial-o.serial))[0]??null,this.gap=s.
find(({kind:o})=>o==="Unfollowed")??s[0]??null}at(e){return this.homes.find(({link:t})=>t.server===e)}moveFrom(e){let t=this.at(e);return t&&Yi(t)&&this.residence?.home?.server!==e?this.residence:null}};
function Yi({link:r,held:e}){let t=e?.vault.residence;return!!t&&t?.home?.server!==r.server}function Or({home:r,homeHint:e}){return e??(r&&{server:r.server,addresses:[]})}async function Hr(r,e){let t=s=>z2(
r,e,s.link).then(o=>({...s,held:o,error:null}),o=>({...s,held:null,error:o})),n=({link:s})=>`${s.server}@${s.addresses}`;for(let s=[];;){let o=s.flatMap(({held:f})=>[...f?.vault.residence?.home?[f.vault.
residence.home]:[],...(f?.notes??[]).flatMap(u=>u.kind==="Home"?[u.value]:[])]),i=[...r.formerHomes,...o].filter(f=>f.addresses.length===0||or(f)).map(f=>({hint:f,link:r.links.to(f.server,[f])})),a=Or(
r);r.home&&a&&i.unshift({link:r.home,hint:a});let c=f=>!s.some(u=>u.held?u.link.server===f.link.server:n(u)===n(f)),l=[...new Map(i.filter(c).map(f=>[n(f),f])).values()];if(l.length===0||s.length===A.
vaultHomes)return new Bd(G2(s),l.length>0);s.push(...await Promise.all(l.slice(0,A.vaultHomes-s.length).map(t)))}}function G2(r){let e=new Map,t=({held:n,link:s})=>n?2:Math.min(s.addresses.length,1);for(let n of r){
let s=e.get(n.link.server);(!s||t(n)>t(s))&&e.set(n.link.server,n)}return[...e.values()]}async function z2({timeLimitMs:r},e,t){if(t.addresses.length===0)throw new ke("PartialList");let n=e.recovery(),
s=n.signed(b.recall,{home:t.server,recovery:n.public});try{let o=(await ht(t,{kind:"Recall",value:s},"Vault",r)).value,i=Vt.restore(e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw it(o,"\
NotRegistered")?new ke("NoAccount"):o}}var Ky=2;function No(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var rf=class r{user;directory;router;sealer;ledger=new ef;losses=new Qc;record=new _o;erased=new El;fates=new tf(this.record,this);time=new Kl;receipted=()=>{};constructor(e,t,n){
this.user=e,this.directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get isRelayed(){return this.router.isRelayed}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){
return this.time.guess()+Ms}isStale({entry:e}){return e.deadline<this.time.guess()+Ms/2}async ask(e,t,{secret:n,...s}){let o=typeof e=="function"?e:()=>e,{kind:i}=o(),a=["Open","Heads","Check","Homes",
"HandOff"].includes(i)?"live":"history";for(let c=0;;){let l=await this.exchange(a,s,d=>{let{ask:p,request:m}=this.sign(o(),d,this.deadline(),void 0,n?.());return{request:m,async verify(g,w){if(H0(g,p,
w))throw s.joined?.(),new _e({kind:"Busy",retry_after_ms:0});if(w.kind!=="Verdicts"||w.value.value.verdicts[0]?.kind!=="Refused"){let S=await t(g,p,w);return{statement:S.statement,value:S}}let{statement:y,
verdict:k}=ol(g,p,w);if(x(k.kind==="Refused","Shape"),k.value==="WrongHome")throw new q(k.value);return{statement:y,refusal:qr(k.value)}}}}),{answer:f,chain:u}=l.value,h=u.current.record===this.directory.
chain?.current.record;if(h&&"value"in f)return{...l,value:{...l.value,answer:f.value}};if(l.hangUp(),h&&"refusal"in f&&(!No(f.refusal)||++c>Ky))throw new q(f.refusal)}}async submit(e,t,n=!1){return(await this.
verdictsOn(e,t,n)).results}signEntry(e,t,n,s,o=0){let[{key:i},{group:a},c]=[this.user,this.directory,this.deadline()],l=({status:d,...p})=>p.stream===e&&p.lastDeadline===c&&d.kind==="Refused"&&d.refusal===
"WrongTurn",f=["Leave","Accept"].includes(t.kind)&&this.record.all().some(l),u=Math.max(c+Number(f),o+1),h={...Qo,turn:n,signer:i.signerOf(t,e===a)};return uo(i,a,e,t,u,h,s)}async turnFor(e,t){let{statement:n}=await this.
verdictsOn([this.signEntry(e,t,di)],{signal:W()},!1),[s]=n.value.verdicts;return qa(s)??(s?.kind==="Refused"?qr(s.value):di)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<
2?Yl(e):(this.sealer?.to!==t&&(this.sealer=new Xl(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,hangUp:o}=await this.exchange("live",t,l=>{let f=this.homeToBring(e,l),u={...this.address(
l),nonce:Qt(16),entries:e,home:f,proof:this.proofToBring(e),sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(l)?
this.seal(u):u},verify:(d,p)=>P0(d,h(p)?Yl(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[l,f]of i.statement.value.verdicts.entries()){let u=e[l];
if(u?.entry.author!==this.userKey)continue;f.kind==="Refused"&&Ew(this.record,u,qr(f.value));let h=f.kind==="Committed"&&a.tenures[f.value.tenure];if(!h)continue;let d={position:Ie(h,f.value.position),
time:f.value.time,stream:u.stream};for(let{record:p}of new Set([h,a.tenures[i.statement.value.tenure]??h]))Di(this.record,u,{...d,record:p});this.receipted(u.stream)}return this.record.trim(),i}async presentKey(e){
for(let t=0;;t++){let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:l}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),f=u=>u.kind==="Verdicts"&&u.value.value.
verdicts.length>0;return{request:l,verify:(u,h)=>(f(h)?ol:il)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?qr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{
later:Nu(o,"WrongKey"),mayRead:!i};if(!No(i)||t===Ky)throw new q(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(
t))).hangUp()}timeQuestion(e){let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null,proof:null,channels:[]},e,0);return{request:n,verify:(s,o)=>ol(s,t,o)}}sign(e,t,n,s=this.
user.key.credential,o=Qt(16)){let{key:i}=this.user,a=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t),proof:this.proofToBring(e.joins)}:e,c=b.nonce(o).slice(0,32),l={...this.address(t),nonce:c,user:i.
public,via:t,expires:n,operation:a,certificate:s};return{ask:l,request:{kind:"Ask",ask:i.signed(b.ask,l),secret:o}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>ch(s.content)===
n?.server)?n:null}proofToBring(e){let[{key:t},{group:n}]=[this.user,this.directory],s=e.findLast(({stream:o,entry:i})=>o===n&&i.author===t.public&&ig(i.content));return s?t.homeProof(ch(s.entry.content)?
Or(this.user):null,n):null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(
e,t,(c,l)=>this.attempt(n(c),c,l));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}
return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,l=async d=>{let p=Jc(d);p.kind==="Chain"&&o.learn(p.value,a?.current.
server);let m=p.kind==="Verdicts"?p.value:"statement"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let g=o.usable;if(p.kind==="Chain"&&g&&g.current.record!==
a?.current.record)return null;if(!g||p.kind==="Chain")throw new Wr;return{answer:await t(g,p),chain:g,breaks:c}};if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:l};let f=a&&!o.isKnownAtHome&&
a.records.length<=A.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=f?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:l}}};var V2={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},Us=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${V2[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},Hd=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function sf(r,e,t,n=[]){let{chain:s,homes:o}=await Vi(r,e,()=>Xt(r)),i=s.current.server===e.server&&t!==
"NewTenure",a=s.current;if(i)await Pd(r,s,e);else{let c=wy(r.user,o),l=u=>s.current.server===e.server||n.includes(u),f=t==="MoveDespiteLoss"?c:await yy(r,c,s.current.number,l);a=await new nf(r,await Sn(
r,s),e).carryOut(f)}r.directory.expect(0,[e]);try{return await by(r,a.number,e),a}catch(c){throw i||c instanceof Ve?c:new fn(c)}finally{await X2(r,o)}}async function Pd(r,e,t){await new nf(r,e,t,ue).ask(
null,W())}var nf=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=jt(e.user,t).signed(b.order,{...En(
t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new q("StaleCha\
in");if(n.copied!==null)throw new q("StaleChain");return n}async ask(e,t,n=()=>{}){let[{directory:s,requester:o},{order:i,target:a}]=[this.parts,this],c=()=>{if(s.tenure>=this.tenure)throw new q("Stal\
eChain");return{kind:"HandOff",order:i,target:a,attempt:e}},{value:l,hangUp:f}=await o.ask(c,Hw,{signal:t,kind:"Direct",troubled:n});f();let{verdict:u}=l.answer;if(u.kind==="Handoff")throw new Us(u.value);
return u.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(null,W());if(s.server===n.current.server)return this.outcomeOf(i,W());let a=await this.mandate(i,e);a||t.directory.
expect(0,[s]);try{return await ft(l=>[this.outcomeOf(i,l),Ad(t,o,s,l)],1/0,W())}catch(c){if(t.directory.tenure>=o||!Nd(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof Us&&c.outcome.kind===
"Declined"){if(it(a,"Full"))throw new Us({kind:"NoRoom"});if(!(a instanceof _e))throw new Us({kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,
records:s.records,attempt:e,terms:t},a=jt(n.user,s).signed(b.mandate,i);return ht(Ft(n,o),{kind:"Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){try{return await ft(
n=>[this.keepAsking(e,n)],1/0,t)}catch(n){throw Nd(n)||n instanceof Ve?n:new Hd(n)}}keepAsking(e,t){let n=null,s=()=>(n??=this.ask(null,t).finally(()=>{n=null}),n);return new Promise((o,i)=>{let a=()=>{
s().catch(l=>Nd(l)||i(l))};(async()=>{for(;;)await this.ask(e,t,a).catch(l=>{if(l instanceof ne)return s();throw l})})().catch(i)})}};function Nd(r){return r instanceof Us||r instanceof q&&!No(r.refusal)}
async function X2(r,e){let[{user:t,directory:n},s]=[r,await Er(r)];if(s.owner!==t.key.public)return;let o=[...n.sourceLinks(),...e.map(c=>Ft(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));
i.delete(s.current.server);let a=[...i].map(([c,l])=>{let f=jt(t,s).signed(b.endorsement,{server:c,group:s.group,chain:n.known});return ir(({signal:u})=>l.call({kind:"Endorse",value:f},{signal:u}),Gl,
W())});await Promise.all(a)}var Y2=12e3;async function of(r,e,t=J2(r,e)){e&&r.directory.expect(0,[e]);try{return await(e?Vi(r,e,()=>Zi(r)):Zi(r))}catch{let n=e?Ft(r,e):Bs(r);return Ji(r,n,await Br(r,n).catch(()=>Er(r)),t)}}function J2({
directory:r},e){let t=r.hints.find(n=>n.server===r.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function Ji(r,e,t,n,s=t){let{user:o,directory:i}=r,a=Z2(t,e.server,
s),c=Ud(r,t,a,n),l={kind:"Chain",group:t.group,known:t.records.length,last:null};await ht(e,l,"Chain",o.timeLimitMs).catch(()=>{});let{value:f}=await ht(e,c,"Chain",o.timeLimitMs+Y2).catch(d=>{throw it(
d,"Stopped")?new zt:d}),u=t.rival(f)?.chain;if(u&&t.contest(u)!=="Wins"&&!a.overrules)return Ji(r,e,t,n,u);let h=i.learn(f,e.server);if(h.last===t.last)throw new _e({kind:"NotAllowed"});return h.current.
copied!==null&&!t.has(h.current.record)?Zi(r):Ji(r,e,h,n)}function Ud({user:r},e,t,n){let s=jt(r,e).signed(b.lossOrder,t),o=Nl(r,b.lossOrder(t));return{kind:"Reopen",chain:{skipped:0,records:e.records,
card:null},order:s,cosignature:o,choice:n}}function Z2(r,e,t){let[n,s]=[r.partsFrom(t),bs(r,e)];if(n===null)return s;let o=se(M(gt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,
records:o,owner:r.owner,...r.provisions}}}async function Zi(r){return await r.requester.learnTime(W()),(await Er(r)).current}async function $y(r,e){let t=kn(r.user,(await Xt(r)).chain);if(t.provisions.
has_standing_order===e)return;if((await Ns(r,await Sn(r,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new q("StaleChain")}var Q2=3,af=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,n=await ht(e,{
kind:"Compare",group:t,chain:null},"Branches",Ci),s=Vr.verify(t,n.chain.records);for(let o of[s,...n.rivals.map(({records:i})=>Vr.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[n.chain,...n.rivals]){let i=o.card&&jc(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,n=new Set(this.reached.map(s=>s.server));for(let s=0;s<
Q2;s++){let o=[...this.servers.values()].map(c=>Ft(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!n.has(c)&&n.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function Wy(r){let e=new af(r);return await e.askAll(),e.chains.map((t,n,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>Ph(t,o))}))}async function Gy(r,e){
r.directory.expect(0,[e]);let[t,n]=[new af(r),Ft(r,e)],s=await t.ask(n);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>s0(
i,a))?await eS(r,n,i,o):Ii(r,{skipped:0,records:i.records,card:null},!1),await Hs(r,t.reached),Zi(r)}async function eS(r,e,t,n){let[{user:s},{group:o}]=[r,En(t)],i={...bs(t,e.server),settles:a0(t,n)},
{owner:a,owner_key:c}=Hh(i,t),l=n.find(w=>w.owner===a&&w.provisions.owner_key===c)??t,[f,u]=[jt(s,l).signed(b.lossOrder,i),Nl(s,b.lossOrder(i))],h={skipped:0,records:t.records,card:null},d={kind:"Kept",
rival_loss:Math.max(0,...n.map(w=>w.current.loss))},p={kind:"Reopen",chain:h,order:f,cosignature:u,choice:d},{value:m}=await ht(e,p,"Chain",s.timeLimitMs),g=Vr.verify(o,m.records);if(g.last===t.last)throw new _e(
{kind:"NotAllowed"});if(!gn(g.records).includes(b.lossOrder(i)))throw new q("StaleChain");Ii(r,m,!0)}var tS=1e3;async function Vy(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await Xt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(kn(t,s).provisions.standby===i&&a){e&&n.
expect(0,[e]);return}let c=await Sn(r,s),l=await Ns(r,c,{kind:"Standby",value:i},e);if(l.last===c.last&&(n.card&&await Pd(r,c,n.card.value.hint),e))throw new _e({kind:"NotAllowed"});if(l.provisions.standby!==
i)throw new q("StaleChain");e&&n.expect(0,[e])}async function Xy(r,e){let{user:t}=r,{group:n,records:s,provisions:o}=kn(t,await Er(r));if(!o.standby)return null;let i=e?.server===o.standby?e:await Fd(
r,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(b.endorsement,{server:i.server,group:n,chain:a}),l=Pw(t,b.endorsement(c.value)),f={kind:"Lag",word:c,cosignature:l,clock:Io()},u=await ht(
Ft(r,i),f,"Lag",t.timeLimitMs);return{server:i,lagS:u.lag_s,witness:u.witness,isSignedAhead:u.is_signed_ahead}}async function Yy(r){let e=await Sn(r,kn(r.user,await Br(r,Bs(r)))),t={kind:"Standby",value:null},
n=jt(r.user,e).signed(b.amendment,{...En(e),change:t}),s=await Br(r,Bs(r),{kind:"DismissRiskingFork",value:n});if(s.last===e.last||s.provisions.standby)throw new q("StaleChain");await Hs(r)}async function Jy(r,e){
let t=kn(r.user,(await Xt(r)).chain),{standby:n}=t.provisions,s=e?.server===n?e:await Fd(r,n),o=Ud(r,t,bs(t,s.server),{kind:"RescueAhead"});if((await Br(r,Ft(r,s),o)).lastStrong!==t.lastStrong)throw new q(
"StaleChain")}async function Dd(r,e,t=!1){let n={kind:t?"RescueRiskingFork":"Rescue"},{user:s,directory:o}=r,i=e??await Fd(r,zy(await Er(r)));o.expect(0,[i]);let[a,c]=[Ft(r,i),o.chain],l=c?.owner===s.
key.public&&zy(c)===i.server,f=kn(s,l?c:await Br(r,a));if(f.provisions.standby===i.server)return Ji(r,a,f,n);if(f.current.server===i.server)return of(r,i,n);throw new q("NoSuchTarget")}function zy({provisions:r,
current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.server:null)}
async function Fd(r,e){if(!e)throw new q("NoSuchTarget");let t=f=>f.server===e,n=async()=>(await Xt(r)).homes.find(t)??Promise.reject(new q("StaleChain")),{directory:s}=r,[o,...i]=s.savedHints.filter(
t);if(!o)return n();let a={kind:"Chain",group:s.group,...s.held},l=await ft(f=>{let u=async d=>await Ft(r,d).call(a,{signal:f})&&d,h=d=>Ct(tS,f).then(async()=>u(d??await n()));return[Promise.any([u(o),
...[...i,null].map(h)]).catch(()=>null)]},Ci,W())??o;return s.expect(0,[l]),l}var cf=class extends jl{handOff(e,t=[]){return sf(this.parts,e,"NewTenure",t)}moveTo(e,t=[]){return sf(this.parts,e,"Move",t)}moveDespiteLoss(e){return sf(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){
return Od(this.parts,e)}async passOwnership(e,t){let n=async()=>{let o=e===this.id?await Sn(this.parts,(await Xt(this.parts)).chain):null,i=o&&jt(this.parts.user,o).signed(b.ownerChange,{...En(o),owner:t});
return{kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,n());return e===this.id&&await Xt(this.parts).catch(()=>null)&&await Hs(this.parts),s}protectOwnership(){return ji(this.
parts)}setStandby(e){return Vy(this.parts,e)}standby(e){return Xy(this.parts,e)}rescue(e){return Dd(this.parts,e)}rescueRiskingFork(e){return Dd(this.parts,e,!0)}signRescueAhead(e){return Jy(this.parts,
e)}dismissStandbyRiskingFork(){return Yy(this.parts)}reopen(e){return of(this.parts,e)}branches(){return Wy(this.parts)}settle(e){return Gy(this.parts,e)}setStandingOrder(e){return $y(this.parts,e)}};var lf="ff".repeat(32);function Qi(r){return BigInt(`0x${r}`)}function Zy(r){return r===lf?null:(Qi(r)+1n).toString(16).padStart(64,"0")}function es(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[Qi(h),Qi(d)]),a=(h,d,p)=>h.filter(([m,g])=>d<=g&&p>=m),c=b.mapLeaf(r),l=[],f=0;function u(h,d,p){let m=e[f++];if(!m)return null;let g=a(p,h,d);switch(m.
kind){case"Empty":return ue;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let w=Qi(b.mapPath(m.key));return w<h||w>d?null:(a(g,w,w).length>0&&l.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(h===d)return null;let w=(h+d)/2n,y=u(h,w,g),k=y&&u(w+1n,d,g);return y&&k&&b.mapBranch([y,k])}}}return u(0n,Qi(lf),i)===t&&f===e.length?l:null}function ex(r,e,t,n){let{operation:s}=e;x(n.kind==="Listing"&&s.kind==="List","Shape");let o=Ir(r,b.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:l,rows:f}=n,u=Tt(a);x(i.length===1&&
Yr(u,i[0])&&u.stream===s.stream,"Head"),x(b.state(c)===a.state,"Link.Roots"),x(f.kind===t,"Shape");let h={first:s.from,last:l},d=f.kind==="Roster"?Qy(es(jr,f.value,c.roster,h,gs)):f.kind==="Bans"?es(F,
f.value,c.bans,h):f.kind==="Invites"?es(Ea,f.value,c.invites,h):Qy(es(Aa,f.value,c.channels,h,tg));return x(d&&(t!=="Channels"||d.every(([p])=>re(p))),"Rows"),x(d.length>0||l===lf,"Range"),{statement:o,
head:u,rows:d,next:Zy(l)}}function Qy(r){return r?.every(([,e])=>Fn(e.naming))?r:null}function tx(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Gn(r,e,t)];x(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:l},f)=>c>(i[f-1]?.circle??n.after)&&ot(l,A.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[A.offers-1]?.circle??null}}function rx({version:r,annex:e},t){return r>=Xo&&(e.turn??-1)>t}function nx(r,e,t){x(t.kind==="Verdicts","Shape");let n=Ir(r,b.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];x(
s.length===0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind==="Seal","Shape");let[{stream:c,tenure:l},f]=[i,a.value];return!f||f.content.kind==="Create"&&ln(r.group,f)===c?{statement:n,seal:null,creation:f}:
(x(f.content.kind==="Seal"&&f.author===r.tenures[l]?.key,"Seal"),x(It(f.author,Wt(r.group,c,f),f.signature),"Seal"),{statement:n,seal:{stream:c,position:f.content.position,entry:f},creation:null})}function sx({group:r,operation:e},t){let n=t.slice(1).map(({stream:o})=>o);if(e.kind!=="Open")return n.every(o=>o===r);let s=new Set(e.channels.map(([o])=>o));return n.every(o=>!re(o)||s.has(o))}function ox(r,e,{
settings:t,below_floor:n}){let[{joined:s},{citation:o},i]=[r.member,e.roots,Vs(e.stream)];x(r.tip.stream===e.group&&i===(t.full_since===null?"SinceJoin":"Full"),"Settings"),x(o>0n&&o<=r.tip.tree.size,
"Head");let a=i==="SinceJoin"&&o<=s?e.tree.size:0n;if(n){let{commit:c,roots:l}=n,f=i==="SinceJoin"&&b.state(l)===c.header.state&&l.citation<=s;x(f&&rl(Tt(c.header),c,e),"Membership"),a=c.header.position+
1n}return{...r.member,floor:a,joined:a,profile:{name:"",home:null},demoted:null,naming:null}}function jd(r,e){let{members:t}=r.roots,n=r.tree.size-Co(r.messages)-t;return{head:Ti(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function ea(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.
want:null}async function ta(r,e,t,n,s){let{operation:o}=e,i=ea(o);x(n.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=Ir(r,b.ask(e),n.statement),{heads:c}=a.value,l=a.value.verdicts.at(-1),f=l?.
kind==="Pages"?l.value:null,u=a.value.verdicts.slice(0,f?-1:void 0),h=u.at(-1),d=new Map(h?.kind==="Returns"?h.value:[]);h?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:[]).
map(C=>[C.stream,C]));x(u.length===(p?o.joins.length:0),"Shape");let g=u.map(C=>(x(C.kind==="Joined"||C.kind==="Refused","Shape"),C.kind==="Refused"?qr(C.value):null));x(new Set(c.map(C=>C.stream)).size===
c.length&&n.streams.length===c.length,"Shape"),p?x((c[0]?.stream??r.group)===r.group,"Shape"):x(i&&c.length===(re(i.stream)?2:1)&&c[0]?.stream===i.stream,"Shape"),x(sx(e,c),"Shape");let w=new Jn(r),y=0,
k,S=(C,te,Q)=>{let{tip:U,commits:z}=oS(r,w,C,te,Q);x(mc(C.settings)===U.roots.settings&&Fn(...C.settings.namings),"Settings");let O=new Dn(C.settings.losses,Ie(r.current,0n));x(O.fits(U.tree.size),"Se\
ttings");let H=re(U.stream)?k:void 0,j=H?ox(H,U,C):iS(e.user,U,C);return k??={tip:U,member:j},{tip:U,commits:z,numbering:O,member:j,admission:(H?.member??j).joined}},I=p?n.streams:n.streams.slice(0,1);
!p&&n.streams[1]&&S(n.streams[1],c[1],!1);let L=I.map((C,te)=>{let Q=c[te],U=Q&&m.get(Q.stream),z=U!==void 0&&Z0(U.window),{tip:O,commits:H,numbering:j,member:K,admission:oe}=S(C,Q,z),ae=o.kind==="Mem\
bers"&&!re(O.stream)?o.users.map(Et=>b.mapPath(Et)):null,Ee=ae?es(jr,C.membership,O.roots.roster,ae,gs):[];x(Ee?.every(([,Et])=>Fn(Et.naming)),"Rows");let Be=d.get(O.stream);x(Be===void 0||K.floor<=Be&&
Be<K.joined,"Membership");let st=p&&(O.stream===r.group||(U?.known??null)!==null),Ke=(C.settings.seal??K.floor)<K.floor,Ze=st&&!Ke?cS(r,w,O,C):null;lS(O,K,C,t.get(O.stream));let Ge=H??(C.page?w.span(O,
C.page.span,C.page.skips,z):[]),at=[...Ge],Pt=C.page?w.justify(O,C.settings,C.page,Ge):[];new Zr().checkPage(r,{state:{tip:O,settings:C.settings},storedMember:K,page:Ge});for(let Et of Ge)aS(r,Et,e.user,
K,C.settings),x(Et.position===j.position(Et.index),"Seal");return(C.page||y<A.pagesWeight)&&fS(Ge,U?.window??St(0),K.floor,O.tree.size),w.warrant(O.stream,K,[...Ge,...Pt],C.warrants),C.page&&(y+=sS(C.
page)),{tip:O,settings:C.settings,member:K,rows:Ee??[],numbering:j,seal:Ze,page:Ge,sent:at,admission:oe}});x(rS(n.streams.map((C,te)=>L[te]?.sent??[]))===f,"Pages");let R=L[0]?.page.at(-1);R&&s?.(R.position+
1n);let $=await w.finish(),P=L.map(({tip:C,settings:te,member:Q,rows:U,numbering:z,seal:O,page:H,admission:j})=>({state:jd(C,te),member:Ro(Q,z),storedMember:Q,rows:U.map(([K,oe])=>[K,Ro(oe,z)]),numbering:z,
firstJoined:z.position(d.get(C.stream)??(re(C.stream)?C.tree.size:Q.joined)),admission:j,seal:O&&$(O),page:H.map(K=>$(nS(K,z)))})),G=P.length===fs;return{statement:a,refusals:g,streams:P,mayOmitCircles:G,
disputed:[]}}function ix(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function rS(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===
null?[]:[[BigInt(i),he(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.
some(Boolean)?b.pages(e):null}function nS(r,e){return r.purge===null?r:{...r,purge:e.position(he(r.purge))}}function sS({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,
e.length)}function oS(r,e,t,n,s){let o=a=>{x(a&&Yr(Tt(a),n),"Head"),x(As(a)===r.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:l}=t.head;return o(a),{tip:Qh(r.group,a,Xr.EMPTY.fill(a.
position,c),l)}}x(n&&t.page?.span.closing.length===0,"Head");let i=e.walk(n.stream,t.page,s);return o(i.commits.at(-1)?.header),i}function iS(r,{roots:e,tree:t},{settings:n,membership:s}){let o=b.mapPath(
r),i=es(jr,s,e.roster,{first:o,last:o},gs)?.[0]?.[1];x(i&&Fn(i.naming)&&i.floor<=i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return x(a===null||a>i.joined||i.floor===a,"Membership"),i}function aS(r,e,t,n,{
seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.number];if(!re(i.stream)){if(o===n.joined)x(i.time===n.joined_at&&bn(e,t),"Membership");else if(o===n.floor){let h=a?.kind==="Set"&&a.
value.kind==="History"&&a.value.value;x((a?.kind==="Create"?a.history:h)==="Full","Membership")}}let l=e.position>=Ie(r.current,0n),[f,u]=s===null?[l,l]:[o>s,o>=s];x(f===i.tenure>=c&&u===As(i)>=c,"Sea\
l")}function cS(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return x(s.seal===null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return x(
a.class==="Seal"&&As(a)===o&&a.position===s.seal,"Seal"),i}function lS(r,e,{known:t},n){n&&(x(n.position<r.tree.size,"Rollback"),!(n.position<e.floor||Yr(Ti(r),n))&&x(t&&rl(n,t,r),"Fork"))}function fS(r,e,t,n){
let{start:s,end:o}=Ls(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}x(Pi(e)||a-i+1n===BigInt(r.length),"Skipped"),x(s<=i&&a<o,"Range"),x(Ts(e)?i===s:a===
o-1n,"Range"),x(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function qd(r,e,t,n){let[{head:s},{joined:o}]=[r.state,r.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(r.page),s],l=a&&bn(a,t.userKey);if(l)return l;let f=async(p,m,g)=>{let{statement:w,
streams:y}=await ta(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),k=e===t.breaks?i(y[0]?.page??[]):void 0,S=k&&bn(k,m.user);return x(S!==null,"Membership"),{statement:w,admitter:S}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:h,hangUp:d}=await t.ask({kind:"Read",value:u},f,{signal:n});if(d(),!h.answer.admitter)throw new q("NoAccess");return h.answer.admitter}var uS=1e3;async function*ax(r,[e,t],n,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let f of a)f.abort(n.reason)},l=f=>{let[u,h]=[new AbortController,{start:f,count:Math.min(Number(i-f),
uS)}],d,p=()=>{},m=new Promise(k=>{p=k}),g=k=>{m.then(()=>{s&&k<i&&!u.signal.aborted&&(d??=l(k))})};a.add(u);let w=o?{kind:"MessagesFrom",...h,end:i}:{kind:"From",...h},y=r(w,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return y.catch(()=>{}),{start:f,take(){return p(),y.then(k=>({view:k,ahead:d}))}}};n.addEventListener("abort",c);try{for(let f=e,u;f<i;){n.throwIfAborted();let{view:h,ahead:d}=await(u?.
start===f?u:l(f)).take();i=qe(i,h.numbering.position(h.state.head.position+1n));let p=h.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[f,u]=[m.position+1n,d]}}finally{n.removeEventListener(
"abort",c),c()}}function Kd(r){return r instanceof De&&["Rollback","Fork"].includes(r.failure)}function cx(r,e){return r instanceof ne&&wr(r.errors).some(t=>t instanceof De&&t.failure===e)}function $d(r){return r instanceof
Ve||r instanceof ne&&wr(r.errors).some(Kd)}var ra=class extends Error{};async function lx(r,{readAt:e,sealOf:t}){let{state:n,storedMember:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({
id:h})=>h===r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;As(d.header)>r.tenure?c=
h:a=h+1n}if(a===s.floor){let{seal:h,creation:d}=await t(r);if(d&&rx(d,r.tenure))return{stream:r.stream,position:0n,entry:null};if(!h||h.position>=s.floor)throw new ra;return h}let l=await i(a);if(l?.entry?.
content.kind!=="Seal"||l.header.tenure!==r.tenure||(await i(a-1n))?.id!==l.header.previous)return null;let f={stream:l.stream,position:a,entry:l.entry};if(r.position>a)return f;let u=await i(r.position);
return u&&u.id!==r.id?f:null}function fx({value:r,signature:e}){let t=Ku(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,l)=>c[o>>l^
1]??ue),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var hS=3,dS=2*fs;function ux(r){let e=r.hidden().map(t=>t.filter(({isOwn:n})=>!n));pS(r,e.filter(t=>t.length>0))}function hx(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&_t(o,b.statement,s)?fx(s):null)}n.statement=t.get(s)?.(n)??s}}}function pS(r,e){let t=e.reduce((s,o)=>s+o.length,
0),n=hS*Math.max(e.length,dS);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=n||!i)return;let a=o.reduce((l,{tenure:f})=>Math.max(l,f),0),c=r.floor(i.stream);mS(r,
o),r.add({stream:i.stream,position:i.position,id:ue,tenure:a}),r.setFloor(i.stream,c),t-=o.length-1}}function mS(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var gS=1e3,Wd=St(0),dx={joins:[],tail:null,expected:[],windowOf:()=>Wd},ff=class r{requester;cursors;heads=new Map;unasked=new Set;channels=new Set;admitted=new Map;ownJoin=null;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=A.
slots;constructor(e,t=new To){this.requester=e,this.cursors=t,this.checks=new Lo(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=zi(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[zi(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:l})=>{let f=this.heads.
get(i);return(!f||a>f.position&&c>=f.tenure)&&!s.of(i).some(h=>h.id===l)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===yn){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=[...this.channels].sort().map(l=>[l,s??"Full"]),a=()=>[...new Set([...this.heads.keys(),...e])].filter(l=>!re(l)),c=()=>[
...a(),...i.map(([l])=>l)].map(l=>this.want(l,t(l)));return this.snapshot(()=>({kind:"Open",joins:n,wants:c(),tail:s,home:null,proof:null,channels:i}),o)}async open(e,t){let{disputed:n}=this.requester.
ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...n.keys()].filter(c=>!s.has(c));if(a.length===0||!$d(i)||this.rewinds>o)throw i;for(let c of a)
s.add(c)}}async confirmed(e,t,n=[]){let s=!1,o=()=>{s=!0},i=await this.snapshotOf(e,{...t,joined:o}).catch(u=>{throw s&&u instanceof ne?new fn(u):u}),{answer:a,breaks:c}=i.value,[l]=a.streams,f=e.joins.
some(({stream:u},h)=>u===l?.state.head.stream&&!a.refusals[h]);l&&f&&c===this.requester.breaks&&(this.ownJoin=l.admission);for(let u of a.streams){let{stream:h}=u.state.head;try{this.has(h)||await this.
admit(u,c,a.statement,t.signal),await this.checkReceipts(u,t.signal);let d=e.windowOf(h);(Ts(d)||re(h))&&await this.checkFloor(u,c,d,t.signal)}catch(d){if(i.hangUp(),!na(d)||n.includes(h)&&c===this.requester.
breaks)throw d;return this.confirmed(e,t,[...n,h])}}return i}async admit(e,t,n,s){let{head:o}=e.state,i=await qd(e,t,this.requester,s);if(t!==this.requester.breaks)throw new q("NoAccess");i!==this.requester.
userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:n.value.tenure,statement:n},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(dx,{signal:e});return n(),t.answer}async read(e,t,n,s=!1,o={}){
let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<3;a++){let c=this.requester.losses.numbering(e),l=await this.readIndexes(e,sd(t,f=>c.index(f)),n,{isGap:s,...o});if(i.every(f=>l.
numbering.index(f)===c.index(f)))return l}throw new ne([new tt("the group's authority",new De("Settings"))])}async readIndexes(e,t,n,s){let{breaks:o}=this.requester,i=await this.readPage(e,t,n,s);try{
return await this.checkReceipts(i,n),await this.checkFloor(i,o,t,n),i}catch(a){if(!na(a)||o===this.requester.breaks)throw a;return this.readIndexes(e,t,n,s)}}async checkFloor(e,t,n,s){let[{stream:o,position:i},
{floor:a,joined:c}]=[e.state.head,e.storedMember];if(re(o)){a>Ls(n,0n,i+1n).start&&await this.checkAdmission(e,t,s);return}n.kind==="MessagesBefore"&&e.page.length>0||a<=Ls(n,0n,i+1n).start||this.admitted.
get(o)===c||(await qd(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async checkAdmission({state:e,admission:t},n,s){if(this.ownJoin===t)return;if((await this.readPage(e.tip.
group,{kind:"From",start:t,count:1},s)).admission!==t||n!==this.requester.breaks)throw new q("NoAccess");this.ownJoin=t}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.
floor(e);return s.within(e,i,yn).length<S0?null:s.oldestWindow(e,i,yn)};try{return await this.readReceipts(e,yn,o,t,n)}catch(i){if(!na(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.
snapshotOf(dx,{signal:t})).hangUp(),await this.readReceipts(e,yn,o,t,n),!0}}checkReceipts({state:{head:e},storedMember:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){
let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,qe(o.floor(e),t),n);await this.readReceipts(e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async l=>{let{floor:f}=(await this.readPage(e,c,l)).storedMember;
if(this.requester.ledger.receipts.within(e,t,f).length>0)throw new q("NoAccess")},a=()=>{let c=n();return c&&i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s={}){let[o,i]=[Math.min(t.count,
this.pageSlotsMax),performance.now()],a=0,c=l=>{a+=l};try{let l=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:f,hangUp:u}=await this.snapshot(l,{...s,signal:n,heard:c});return u(),o===this.
pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,A.slots)),f.answer.streams[0]}catch(l){let f=Math.floor(a/A.bodyBytes);if(!(l instanceof ne)||f===0||o<=
1)throw l;return this.pageSlotsMax=Math.ceil(Math.min(f,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},n,s)}}pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){return ax((c,l,f)=>this.read(e,c,l,o,f),
[t,n],s,{isGap:o,ofMessages:i})}async members(e,t,n){let s=new Map;for(let o=0;o<t.length;o+=A.namedUsers){let i=t.slice(o,o+A.namedUsers),a=()=>({kind:"Members",want:this.want(e,Wd),users:i}),{value:c,
hangUp:l}=await this.snapshot(a,{signal:n});l();let f=c.answer.streams[0];await this.checkReceipts(f,n);for(let[u,h]of f.rows)s.set(u,h)}return s}async*list(e,t,n){let s=ue;for(;s!==null;){let o={kind:"\
List",stream:e,map:t,from:s,rows:gS},[i,{breaks:a}]=[this.heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],l=(p,m,g)=>{let w=ex(p,m,t,g);return a===this.requester.breaks&&
px(c,[w.head]),w},{value:f,hangUp:u}=await this.requester.ask(o,l,{signal:n}).catch(p=>this.yieldToSeals(p,n,e));u(),this.checkUndisputed(e);let h={...f.answer.head,tenure:f.chain.current.number,statement:f.
answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n);let d=this.requester.losses.numbering(e);d.base!==Ie(f.chain.
current,0n)&&({numbering:d}=await this.read(e,Wd,n)),f.breaks===this.requester.breaks&&(yield{rows:f.answer.rows,numbering:d},s=f.answer.next)}}async*offers(e){let t=ue;for(;t!==null;){let{value:n,hangUp:s}=await this.
requester.ask({kind:"Offers",after:t},tx,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{
chain:s,ledger:o}=this.requester;if(!s||!$d(e))throw e;n&&this.checkUndisputed(n),cx(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:h,tenure:d})=>d<s.current.number&&
!o.disputed.has(h),c=[...this.heads.values(),...o.receipts.all()].filter(a);c.sort((h,d)=>Number(h.position-d.position));let l=e instanceof Ve?[e]:[],f=async({stream:h,tenure:d,statement:p})=>{let m={
kind:"Seal",stream:h,tenure:d,shown:p??null},{value:g,hangUp:w}=await this.requester.ask(m,nx,{signal:t});return w(),g.answer};for(let h of new Set(c.map(({stream:d})=>d))){let d={readAt:m=>i.readPage(
h,{kind:"From",start:m,count:1},t),sealOf:f},p=0n;try{for(let m of c.filter(g=>g.stream===h)){p=m.position;let g=await lx(m,d);if(!g)continue;let w=c.map(y=>y.tenure===m.tenure?o.beyondSeal(s,y,g):null);
l.push(new Ve(w.find(Boolean)??null)),this.giveUp(m,qe(m.position,g.position),i.heads.get(h));break}}catch(m){if(na(m))continue;if(m instanceof ra){h!==s.group&&o.disputed.set(h,p);continue}if(l.length===
0)throw m;break}}throw n&&l.length===0&&this.checkUndisputed(n),o.proof?.tenures.every(h=>h===s.current.number)&&l.every(h=>h===e)&&l.push(new Ve(o.proof?.evidence??null)),l.find(({evidence:h})=>h)??l[0]??
e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Ve(null)}withoutDisputed(e){let{disputed:t}=this.requester.ledger,n=ix(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.stream)??
-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,yn);return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await ta(o,i,new Map,
a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};
try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(l){if(!na(l))return}}}giveUp({stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(
e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.
receipts.all()]);for(let l of[this.heads,this.unasked,this.admitted,n])l.clear();this.ownJoin=null;let i=e.tenures.filter(({copied:l,record:f})=>l!==null&&!t.has(f)).find(({loss:l})=>t.tenures.some(f=>f.
loss===l)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[l]of[...a,...c])this.cursors.rewind(l,Ie(i,0n))}snapshot(e,t){let n=e(),s=ea(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(
o,t.signal,s))}async continuation(e,{linked:t,turn:n,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:R})=>!o.disputed.has(R),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,
R])=>a(R))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:l,held:f,promised:u,breaks:h}=c(),d=()=>(h!==this.requester.breaks&&({operation:l,held:f,promised:u,breaks:h}=c()),l),p=new Map,
m=()=>{let R=qy([...f.values(),...u].filter(({stream:C})=>C===(ea(l)?.stream??C))),$=[...new Set(R.flatMap(({statement:C})=>C?.signature??[]))],P={salt:Qt(16),signatures:$},G=Ld(P);return p.set(b.nonce(
G).slice(0,32),{named:R,precedents:P}),G},g=new WeakMap,w=async(R,$,P)=>{try{let G=await ta(R,$,f,P,t);return px(u,G.statement.value.heads),g.set(G,P),G}catch(G){if(!Kd(G))throw G;o.keepProof(R,f,P);let C=p.
get($.nonce);throw C&&o.keepRollback(R,C.named,{ask:$,precedents:C.precedents},P),G}},y=await this.requester.ask(d,w,{...s,secret:m}).finally(()=>n),{chain:k}=y.value;if(k.current.record!==this.requester.
chain?.current.record)return y.hangUp(),this.continuation(e,s);let S=l.kind==="Open"?this.withoutDisputed(y.value.answer):y.value.answer,{statement:I}=S;try{let R=ea(l);R&&this.checkUndisputed(R.stream);
let $=S.streams.flatMap(({page:P})=>P);o.record(k,I,$);for(let P of S.streams)o.hindsight.checkPage(k,P)}catch(R){throw y.hangUp(),R instanceof De?new ne([new tt("the group's authority",R)]):(o.keepProof(
k,f,g.get(y.value.answer)),R)}let L=l.kind!=="Open"||this.hasRoomFor(I.value.heads);for(let{state:R,storedMember:$,page:P,numbering:G}of S.streams){let{survivors:C,rewind:te}=this.requester.losses.follow(
k,R.head.stream,G);for(let z of C)i.add(z);te!==null&&this.cursors.renumber(R.head.stream,te);let Q=R.head.stream!==k.group&&!re(R.head.stream);if(!L&&Q&&!this.has(R.head.stream))continue;let U=f.get(
R.head.stream);this.hide(R.head.stream,$.floor),i.trees.set(R.head.stream,R.tip.tree),this.hold({...R.head,tenure:k.current.number,statement:I},U&&U.position>=$.floor?U:void 0,P)}if(l.kind==="Open"){let R=new Set(
S.streams.map(({state:P})=>P.head.stream)),$=P=>R.has(P)||re(P)&&R.size>0;for(let{stream:P}of[...f.values(),...u])$(P)||this.hide(P,yn)}return ux(i),hx(i,k),{...y,value:{answer:S,chain:k,breaks:h}}}hasRoomFor(e){
let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=fs}};function na(r){return r instanceof q&&r.refusal==="NoAccess"}function px(r,e){
let t=new Map(e.map(({stream:n,position:s})=>[n,s]));for(let{stream:n,position:s}of r)x(s<=(t.get(n)??s),"Rollback")}var uf=class{parts;last=Promise.resolve();constructor(e){this.parts=e}dismiss(e){let t=this.listed(e);t&&this.parts.requester.record.change(t,fl),this.parts.hastenOutbox()}repeat(e){let t=this.last.then(
()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e}){let{fates:t,record:n}=this.parts.requester,s=n.find(Mt(e.entry));return s&&t.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,
requester:n,reader:s,directory:o,courier:i,erasures:a}=this.parts;await t.persist(),await a.repeat();let[{record:c},l]=[n,this.listed(e)];if(!l)return null;c.change(l,n.fates.judging("Waiting"));let f=await i.
rounds(new vn(n,l)).catch(d=>{throw d instanceof nr&&c.change(c.latest(l)??l,{status:l.status}),d}),u=c.latest(l);if(!u||u.status.kind==="Sent"||u.status.kind==="Discarded")return f;if(u.status.kind===
"Lost"||u.status.kind==="Refused"&&u.status.refusal==="AlreadyMember")return c.change(u,{isTold:!0}),null;if(u.status.kind==="Refused")throw br(e.addressed,u.status.refusal);if(u.status.kind==="OverQu\
ota")throw new yt(u.status.quota);let h=(await s.probe(W())).streams.map(({state:d})=>d.head.stream);throw h.includes(u.stream)?new Ut([u.addressed??e.addressed],new q("DeadlinePassed")):h.includes(o.
group)?new q("NoAccess"):new yr}};var wS=r=>["Lied","Declined"].includes(`${bc(r)}`),hf=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;(e.type==="Probe"||e.type==="Vouch")&&this.help("Home","Unavailable"),e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type===
"Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.
router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},
this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){let{directory:n,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"||t==="CutOff"))return;
this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?n.show(s):vy(this.router)).then(i,i)}async pingUntilSilent(e,t){let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){
await Ct(A.idleStatusRepeatMs+A.statusPeriodMs,t);let{outcome:o}=await ir(s,Tr(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,
errors:o}=await ir(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=Ct(A.firstStatusMs+
e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let l=this.heed(a,c);if(n.abort(),a.kind==="Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return l},{outcome:o,errors:i}=await ir(
a=>this.time(e,{...a,isInterim:s},t),t,W());n.abort(),this.checkErrors=i,this.router.tell({type:"Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address\
 to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.
time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.
home]:[]],[l,f]=[c[e],performance.now()],u=e>0?this.sourceErrors:[];l&&this.sourceErrors.length===0&&(this.sourceErrors=[new tt(`${l.addresses}`,"no answer")]);let{outcome:h,errors:d}=l?await ir(m=>s.
ask(l,m),t,i,l):await Promise.resolve({outcome:"Failed",errors:[]});if(l&&h==="Answered"&&n.corroboration.heard(l,performance.now()-f),l!==o.home&&!(l?.server===n.authority?.server&&n.isDirect)&&l?.disconnect(),
i.aborted)return;this.sourceErrors=[...u,...d];let p=e+1>=c.length;p&&!n.authority&&n.failHopeless(m=>s.usable?wS(m):!!fh(this.sourceErrors)),n.tell({type:"Searched",outcome:h,is_last:p})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await ir(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},Tr(0),W()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var df=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new Oo)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new tt(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let l;try{l=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let p=this.heed(e,h,d);return p&&s.corroboration.askAhead(e,c),p},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},inLine:()=>e==="Dire\
ct"&&this.tell(e,"Overloaded"),silent:()=>{i.troubled?.(),this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof ne))throw h;return this.fail(e,h.errors)}let{first:f,address:u}=l;f.staples&&await s.
corroboration.takeStaples(t,e,c,f.staples),f.kind!=="Problem"&&f.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),f.kind===
"Problem"&&f.value.kind==="UnknownGroup"&&t.avoid(u);try{let h=await a.accept(f);if(n.aborted)return;h===null?this.discard(e,t,l):this.win(e,h,t,l)}catch(h){n.aborted||this.fail(e,[new tt(u,h)])}}discard(e,t,{
address:n,first:s}){this.drop(e),this.terms.lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new tt(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,
a=e==="Direct"&&this.calls.Home?.signal.aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,
isViaHome:e==="Home",hangUp:()=>this.hangUp(),next:async(c,l)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(l(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(
({hangUp:p})=>p(),()=>{}))).catch(d=>{if(d instanceof Oo)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,
[new tt(s,c)]),this.hangUp()}})}heed(e,t,n){let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=!["Waiting","Idle","Overloaded","Congested"].includes(t.value.kind);t.value.kind==="\
Overloaded"&&this.isExcusedBy(t.value.value)&&this.tell(e,"Overloaded"),o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new tt(n,"it cannot reach the group's authority")]);let i=s.directory.
usable&&!s.authority;["CutOff","Congested"].includes(t.value.kind)&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}isExcusedBy(e){let[{directory:t,guessTime:n},{purpose:s}]=[this.
router,this.terms];return!(s==="Check"||s==="FirstCheck")&&!this.isAnswered&&!!t.chain&&N0(t.chain,e,n())}fail(e,t,n=bc(t)){this.calls[e]?.abort(t[0]),this.errors[e]=t,this.router.errands.help(e,n),this.
tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){this.router.tell({type:"Call",
request:this.request,way:e,news:t})}};var yS=1.5,pf=class{user;directory;askTime;guessTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n,s){this.user=e,this.directory=t,this.askTime=n,this.guessTime=s,this.id=e.dispatcher.
add(this),this.errands=new hf(this),this.corroboration=new $l(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[
...this.exchanges.values()].some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??
null)}exchange(e,t,n){return new Promise((s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?yS:1)}=t,l=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let f=this.user.dispatcher.
hold(this);this.exchanges.set(f,new df(this,f,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:f,kind:l,limit:u})})}end(e){
this.user.dispatcher.release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){
let t="request"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(
t.errors)))}failHopeless(e){for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.
key} ${e?.addresses}`;if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.
server){for(let o of this.exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,
i=[...e,...this.directory.usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>it(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.
current.server;return ws(i,t.length>0?t:a?e:[])}};async function mx(r,e,t,n){x(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=nl(r,n.statement);x(o===null,"OtherRequest");let l=new Jn(
r),f=[],{tip:u,settings:h}=a,d=u.tenure;for(let g of n.steps){if(g.kind==="Slots"){let w=l.link(u,g.value,A.slots-f.length);for(let y of w.commits)hd(y,h),dd(y,h),y.entry&&(h=Pl(h,y.entry,y.index)),d=
y.header.tenure,f.push(y);u=w.tip}else u=l.skip(u,g.value,e);x(mc(h)===u.roots.settings,"Settings")}x(!l.isOwedASlot,"Skipped"),x(s.length===1&&Yr(Ti(u),s[0]),"Head"),x(i>=d,"Tenure"),pd(f),x(Fn(...h.
namings),"Settings"),new Zr().check(r,f),l.warrant(u.stream,null,f,n.warrants);let p=await l.finish(),m=yw(f).filter(({header:g})=>e!=="Heads"||g.class!=="Message");return{statement:c,commits:m.map(p),
state:jd(u,h)}}var mf=class{cursors;group;delivered=new Map;constructor(e,t){this.cursors=e,this.group=t;let n=e.saved();for(let[s,{messages:o}]of[...n.cursors,...n.left])this.delivered.set(s,o)}get hasMetLoss(){let{
delivered:e,cursors:t}=this;return[...e.values()].some(n=>n>he(n))||[...t.trails.values()].some(n=>n.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new Is(t).settleUnseen(cd(e)))}settle({
streams:e},t,n){let{cursors:s}=this,o=new Map;for(let a of e)o.set(a.state.head.stream,this.settleShown(a,t.current.loss,n));let i=new Set(o.keys());for(let[a,c]of s.trails){let l=!o.has(a)&&c.loss!==
t.current.loss&&c.settleUnseen(cd(t));l&&(o.set(a,[l]),this.group.rewind(a,l.start),this.delivered.delete(a))}return[...o].flatMap(([a,c])=>c.map(l=>({stream:a,...l,isCertain:i.has(a)})))}settleShown({
state:e,numbering:t,member:n,firstJoined:s},o,i){let{stream:a}=e.head,[c,l]=[this.cursors.progress(a),this.cursors.trails.get(a)],f=rt(this.delivered.get(a)??c?.messages??0n,l&&l.loss!==o?l.end:0n),u=qe(
f,c?.messages??f);this.delivered.set(a,t.renumbered(u));let h=i||u<f||!this.cursors.get(a)?t.lostSince(u,f):[],d=l&&l.loss!==o?l.settleShown(o,t):[],p=l?.fallTo(n.floor);if(p){let{commits:m,messages:g}=p[1].
messages===0n?Lr(s):p[1];this.group.rewind(a,qe(g,p[0]),m),this.delivered.delete(a),d.push({start:p[0],end:t.keptBefore(u)})}return[...h,...d.filter(m=>m.start<m.end&&(u===f||m.start<u))]}};async function*gx(r,e,t,n){let s=r.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[l,f]=[c.messages,i.position(o.head.position+1n)];return l<f&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:l,end:f,count:e},n,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}function sa(r){return JSON.stringify(r,function(e,t){let n=this[e];return typeof n=="bigint"?{$u64:String(n)}:n instanceof Uint8Array?{$bytes:Nh.encode(n)}:n instanceof Map?{$map:[...n]}:t})}function Gd(r){
return JSON.parse(r,(e,t)=>typeof t?.$u64=="string"?BigInt(t.$u64):typeof t?.$bytes=="string"?Nh.decode(t.$bytes):t?.$map?new Map(t.$map):t)}var xS=3e4,gf=class{reader;signal;wake;told=null;timer;reads=0;isAnnounced=!1;hasNews=!1;constructor(e,t,n){this.reader=e,this.signal=t,this.wake=n,t.addEventListener("abort",()=>clearTimeout(this.timer))}announce(){
this.isAnnounced||this.read(),this.isAnnounced=!0}takeNews(){let{hasNews:e}=this;return this.hasNews=!1,e}async read(){clearTimeout(this.timer);let e=++this.reads,t=await this.list().catch(()=>null);if(e!==
this.reads||this.signal.aborted)return;t?.length!==0&&(this.timer=setTimeout(()=>this.read(),xS));let n=t&&sa(t);!this.isAnnounced&&(n===null||n===this.told)||([this.told,this.isAnnounced,this.hasNews]=
[n,!1,!0],this.wake())}async list(){let e=[];for await(let t of this.reader.offers(this.signal))e.push(t);return e}};var bS=800,wx=r=>r.filter(({header:e})=>e.class==="Message"),yx=r=>wx(r).filter(({entry:e})=>e);function xx(r,e){let t=wx(e);return t.length<r.count||2*yx(e).length>=r.count?Q0(r,e.filter(({header:n})=>n.
class!=="Purge").length,t.length):e.find(({position:n})=>n===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,bS-t.length),0)}function bx(r,e){let t=yx(e).at(-r.count);return t?
e.slice(e.indexOf(t)):e}var wf=1e4,vS=2e3,yf=class{parts;wake;isAnswered=!0;dueAt;earlyAt;looksLive=!1;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=
e,this.wake=t,[this.dueAt,this.earlyAt]=[this.nextDue(),this.nextEarly()]}setLooksLive(e){e&&!this.looksLive&&this.earlyAt<=performance.now()&&(this.earlyAt=this.nextEarly()),this.looksLive=e}hasten(){
this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+wf*Math.random()))}settle(){this.lapse||(this.lapse={at:performance.now()+ql.
alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=this.outcomes.filter(
e=>"error"in e&&e.error instanceof Ve)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.receipt])t&&(t.graceMs-=
e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Ve)throw s.error;if(!(s.error instanceof ne))return null;this.isAnswered=!1;continue}if(kS(s.shown,s.before))return null;
this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:wf}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new po;let n=performance.now();return this.
isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.due&&(n-(this.underWay[0]?.began??n)>wf&&(this.isAnswered=!1),this.check(t,[...e.keys()].filter(re))),Math.min(this.due-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}get due(){return this.looksLive&&this.underWay.length===0?Math.min(this.dueAt,this.earlyAt):this.dueAt}isReceiptLate(e){let t=i=>(e.get(i.stream)?.
head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:vS}:null,null],o)}isMet({heads:e,
tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e,t){
let{reader:n,requester:s}=this.parts,o={began:performance.now(),own:new AbortController},i=AbortSignal.any([e,o.own.signal]);this.underWay.splice(1,1,o)[0]?.own.abort();let a=this.nextDue();this.dueAt=
Math.max(a,performance.now()+A.statusPeriodMs),this.earlyAt=this.nextEarly();let c=this.lapse?.isChecked?"Check":"FirstCheck",l=[...n.heads.values(),...s.ledger.receipts.all()],f=[...n.heads.values()].
filter(({stream:d})=>!re(d)||t.includes(d)),h=await s.ask(ed(f,t),(d,p,m)=>U0(d,p,f,m),{signal:i,purpose:c}).then(({value:d,hangUp:p})=>{p(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=o.began);
let m=d.answer.statement.value,g=d.answer.heads.filter(({stream:w})=>!s.ledger.disputed.has(w));return{shown:{...m,heads:g},before:l}},d=>({error:d}));(!i.aborted||"error"in h&&h.error instanceof Ve)&&
this.outcomes.push(h);for(let{own:d}of this.underWay.splice(0,this.underWay.indexOf(o)+1))d.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,a)),this.wake()}nextEarly(){return performance.
now()+Math.max(wf,this.parts.user.spotCheckAfterMs/4)*(1+Math.random())}nextDue(){return performance.now()+this.parts.user.spotCheckAfterMs*(1+Math.random())}};function kS({heads:r},e){let t=new Map(r.
map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==n.id})}function vx({floor:r,first:e,joined:t,end:n},s,o,i){return s&&!s.isLeft?{kind:he(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:zh(Vh(s,r),n)}:s?{kind:"Entered",cursor:s.messages>n?Lr(t):Vh(
s,r)}:o?{kind:"Entered",cursor:Lr(qe(i,e))}:{kind:"First",cursor:Lr(i)}}var SS=new TextDecoder("utf-8",{ignoreBOM:!0});function xf({header:r,stream:e,position:t,entry:n}){return n?.content.kind!=="Message"||n.content.content_type!=="text/plain"?null:{id:r.author,stream:e,
position:t,author:n.author,text:SS.decode(n.content.body)}}async function*kx(r,e,t){for await(let n of r){for(let s of n.kind==="Commits"?n.commits.flatMap(o=>xf(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var zd={least:16,most:200,together:256},ES=4096,bf=class{parts;closed=new AbortController;round=new AbortController;offers;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new mf(this.cursors,e.cursors),
this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?St:J0)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new yf(e,()=>this.wake()),e.spotChecks=this.spotChecks,
this.offers=new gf(n,this.closed.signal,()=>this.wake()),e.renew=()=>this.round.abort(),n.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("a\
bort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.
hangUp();let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>n.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),l=u=>Ts(u)&&i>ES?{...u,count:0}:u,
f=await c(u=>l(this.windowOf(u))).catch(u=>{if(!(u instanceof ne)||i<A.bodyBytes)throw u;return c(h=>({...this.windowOf(h),count:0}))});this.opened=f,this.parts.reached(),this.parts.erasures.review(f.
value.answer),this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let u of Pi(this.screen)?f.value.answer.streams:[]){let{stream:h}=u.state.
head;this.cursors.get(h)||this.screens.set(h,await this.wholeScreen(u))}return f}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.member.floor];for(let{page:s}=e;;){let o=xx(this.screen,s),i=s[0]?.
position??Ho(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,!0).catch(l=>{if(!(l instanceof q)||Sx(l))throw l});if(c?.
page.at(-1)?.index!==he(i)-1n)return s;s=bx(this.screen,[...c.page,...s])}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.map(i=>[i.state.head.stream,this.start(i).
cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,texts:()=>kx(s,this.cursors,this.parts.keeper),spotCheck:()=>this.
spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);
if(!t)return this.screen;let n=Math.floor(zd.together/this.cursors.count),s=Math.min(Math.max(n,zd.least),zd.most),o={start:he(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messag\
es"?{kind:"MessagesFrom",...o,end:Yn}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.
breaks?!0:this.mode==="Heads"||n===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}async*tellLost(e,t,n,s){let o=n!==this.breaks,i=o?this.parts.requester.fates.lost():[],
a=new Set(i.map(({addressed:l})=>l.stream));o&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let c=n>0||t.current.loss>0||this.lost.hasMetLoss;c&&o&&await this.parts.keeper.
persist(),[this.breaks,this.cursors.loss]=[n,t.current.loss];for(let l of c&&s?this.lost.settle(e,t,o):[])a.delete(l.stream),yield{kind:"Lost",...l};c&&this.cursors.confirmLosses();for(let l of a)yield{
kind:"Lost",stream:l,start:0n,end:0n,isCertain:!0}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let n=typeof t=="function"?t():t;"commits"in n&&this.cursors.noteDelivery(
n.stream,n.commits),"notices"in n&&this.cursors.noteDelivery(n.stream,n.notices),yield n,this.cursors.confirm()}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=yield*this.
reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,t||n!==e);if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){if(Sx(i))throw i;n?.end(
i),yield{kind:"Reconnecting",cause:i},n||await Ct(ks(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{
this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&
!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=
e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({
answer:e,chain:t,breaks:n},s){let[{cursors:o},i]=[this,b0(this.mode,s)];this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n,s),this.
followed.clear();for(let{state:u}of e.streams)this.followed.set(u.head.stream,u);for(let[u]of o.saved().cursors)this.followed.has(u)||(yield()=>this.remove(u));let a=e.streams.map(u=>({view:u,...this.
start(u)})),c=new Set([...this.followed.keys()].filter(u=>o.progress(u)?.isLeft)),l=({view:u,cursor:h})=>{let[{stream:d},{floor:p}]=[u.state.head,u.member],m=o.progress(d)??Lr(0n);if(m.commits<p)for(let g of o.
trailsOf(d,h.commits))g.noteRise(p,m);o.progress(d)===void 0?o.move(d,h):n===this.parts.directory.breaks&&o.move(d,this.start(u).cursor)};for(let u of a.filter(({kind:h})=>h==="Returned"))yield()=>(l(
u),{kind:"StreamRemoved",stream:u.view.state.head.stream});yield()=>(a.forEach(l),{kind:"Snapshot",snapshot:e}),yield*this.announce();let f=a.filter(({kind:u})=>this.isNewestFirst&&u!=="First");yield*gx(
f,this.screen.count,this.parts.reader,this.round.signal);for(let{view:u,cursor:h}of a){let[{state:d,numbering:p},m]=[u,this.screens.get(u.state.head.stream)],g=this.nextOf(h);if(this.mode==="Heads"&&!(m?.[0]&&
m[0].position<=g))continue;let w=i==="Full"?void 0:ww(m??[]),y=w&&(c.has(w.stream)||w.position>u.firstJoined);for await(let k of this.backlog(u,y?[]:m??u.page,g)){let[S,I]=[k.slice(0,w?k.indexOf(w)+1:
0),g];if(w&&S.length>0&&(yield()=>this.deliver("Full",S,d,I,w),[k,g]=[k.slice(S.length),p.renumbered(w.position+1n)],k.length===0))continue;let[L,R]=[g,k.at(-1)];if(!R||this.wouldSkip(R.stream,L))return!1;
yield()=>this.deliver(i,k,d,L,R),g=p.renumbered(R.position+1n)}if(g<Ho(u))return!1}return a.some(({view:u})=>this.wouldSkip(u.state.head.stream,Ho(u)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},
{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=Pi(this.screen)?this.screens.get(o)?.[0]?.position??Ho(e):s.position(Ls(this.screen,e.storedMember.floor,i+1n).start),c={floor:n.floor,
first:e.firstJoined,joined:n.joined,end:Ho(e)};return vx(c,k0(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,
this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=n),Ho(e)],l=o.position((a.at(-1)?.index??s.position)+1n),f=[i(n,a[0]?.position??c),[a],i(l,c)],u=n;for(let h of f)
for await(let d of h){if(d[0]?.position!==u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],l=w=>bn(w,c)||w.entry&&
wc(w.entry)===c,f=t.filter(w=>this.mode==="Full"||!w.isSkippable||l(w)),u=this.cursors.get(i)??Lr(s),h=x0(u,e,s,a+1n,f);this.cursors.move(i,h),this.lost.delivered.set(i,h.messages),this.parts.erasures.
noteCommits(this.breaks,f)&&this.parts.erasures.repeat()?.catch(()=>{});let d=({header:w})=>w.class==="Message"||w.class==="Purge",p=new Set(f.filter(w=>v0(u,h,w.position,d(w)))),m=({isSkippable:w,entry:y})=>!w||
y&&wc(y),g=f.filter(w=>!p.has(w)&&!d(w)&&m(w));return{kind:"Commits",stream:i,commits:[...p],notices:g,end:a+1n,state:n}}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.
move(e,t&&Ao(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.round,s;for(;;){this.spotChecks.setLooksLive(this.isReachable&&this.parts.requester.isRelayed);let o=this.spotChecks.
poll(this.followed,n);for(yield*this.tellReachable();this.offers.takeNews();)yield{kind:"Offers"};if(o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});
let a=new Promise((l,f)=>{this.wake=()=>l(null),s?.then(u=>l({frame:u}),f)}),c=await vr(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,
requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let l=yield*this.nextFrame(e,c?A.idleStatusPeriodMs:A.statusPeriodMs),
f=t.chain??i;if(!l&&f.current.number>i.current.number)return;if(!l)throw new Error("the server ended the tail");if(c=l.kind==="Status",l.kind==="Renew")return;if(l.kind==="Problem")throw new _e(l.value);
if(l.kind==="Chain"&&t.learn(l.value),this.breaks!==t.breaks)return;if(l.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle","Overloaded","Congested"].includes(l.value.kind))),l.kind==="Of\
fers"&&this.offers.announce(),yield*this.announce(),l.kind==="Chain"||l.kind==="Status"||l.kind==="Offers")continue;if(!e.isViaHome&&l.kind==="Tail"&&l.statement.value.tenure<f.current.number)return;if(l.
kind==="Tail"&&a(l.statement.value.heads[0]))continue;let{statement:u,commits:h,state:d}=await mx(f,this.mode,this.followed,l);if(this.breaks!==t.breaks)return;let{stream:p}=d.head;n.ledger.record(f,u,
h),n.ledger.hindsight.check(f,h);let m=(this.followed.get(p)??d).head,[g,w]=[Ie(f.current,m.position+1n),Ie(f.current,d.head.position)];this.followed.set(p,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},
m,h);let y=h.find(({entry:k})=>k&&wc(k)===o.key.public);if(this.wouldSkip(p,g))return;if(y){let k=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver(this.mode,k,d,g,y),this.spotChecks.noteRemoval(kl(y));
let S=p===t.group?[...this.followed.keys()].filter(re):[];for(let I of[p,...S])yield()=>this.remove(I)}else g<=w&&(yield()=>this.deliver(this.mode,h,d,g,{stream:p,position:w}))}}};function Ho({state:r,
numbering:e}){return e.position(r.head.position+1n)}function Sx(r){return r instanceof q?r.refusal!=="NoAccess":[xr,Gt,Bt,Ve].some(e=>r instanceof e)}var vf=class{state;store=null;written=null;last=Promise.resolve();next=null;hasCursors=!1;constructor(e){this.state=e}persist(){return this.hasCursors=!0,this.persistRecord()}persistRecord(){return this.
next??=this.last.then(async()=>{this.next=null;let e=()=>{},{hasCursors:t}=this;this.hasCursors=!1,await this.store?.update(n=>(n!==null&&n!==this.written&&this.state.merge(n),t&&this.state.releaseCursors(),
{text:this.written,done:e}=this.state.write(),this.written)),e()}),this.last=this.next.catch(()=>{}),this.next}};var Pr=class r extends cf{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,n,s={tenure:0}){super(),this.id=t,se(v,t);for(let p of n)se(Ce,p);let o=new Mo(e,t,p=>td(
this.parts,p).length>0);o.expect(0,n),o.want(s);let i=new pf(e,o,(p,m)=>a.askTime(p,m),()=>a.time.guess()),a=new rf(e,o,i),c=new To,l=()=>{let p=a.record.all(),m=!o.hasChangedBranch&&this.rival;return{
text:Wl(m?{...m,...this.savedWrites()}:this.savedHandled(c.saved("released"))),done:()=>a.record.noteStored(p)}},f=new vf({merge:p=>this.merge(p),write:l,releaseCursors:()=>c.release()}),u=p=>{for(let m of this.
onActed)m(p)};a.receipted=u;let h=()=>{this.outbox.hasten(),u()},d={user:e,directory:o,requester:a,reader:new ff(a,c),cursors:c,keeper:f,reached:h,hastenOutbox:()=>this.outbox.hasten()};this.parts=Object.
assign(d,{courier:new wl(d),erasures:new Cl(d)}),this.repeats=new uf(d),this.outbox=new Hl(d),this.writer=new Fl(d,this.outbox),o.crossed=(p,m)=>{this.parts.reader.crossLoss(p,m),this.outbox.hasten()}}static restore(e,t){
let n=Sd(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,l]of n.silences)o.silences.set(c,l);i.restore(n),s.parts.requester.
losses.merge(null,n.losses),a.merge(n);for(let[c]of n.cursors)re(c)&&i.channels.add(c);return s.parts.requester.record.merge(n.record),s.parts.requester.erased.merge(n.erased),s.markers=n.markers,s}save(){
return this.parts.cursors.confirm(),Wl(this.savedHandled())}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.record.merge(this.parts.requester.
record.saved()),e.parts.requester.erased.merge(this.parts.requester.erased.saved()),e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){Cw(this.parts.requester.record,e)}persist(){return this.
parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t,requester:n,directory:s}=this.parts,o={record:{items:[],madeWay:0n},erased:[]};return{copy:()=>r.restore(e,Wl({...this.savedHandled(),
...o})),persist:()=>t.persist(),meetLoss:async({parts:c})=>{s.learn(c.directory.known),await this.snapshot(),await t.persistRecord()},fates:n.fates,losses:n.losses}}savedHandled(e=this.parts.cursors.saved()){
let{directory:t,reader:n}=this.parts;return{group:this.id,chain:t.known,hints:t.savedHints,silences:[...t.silences],...n.saved(),...e,losses:this.parts.requester.losses.saved(),...this.savedWrites()}}savedWrites(){
let{record:e,erased:t}=this.parts.requester;return{record:e.saved(),erased:t.saved(),markers:this.markers}}merge(e){let t=Sd(e);if(t.group!==this.id)throw new RangeError("that is another group's saved\
 state");this.parts.requester.record.merge(t.record),this.parts.requester.erased.merge(t.erased),this.outbox.start(),this.markers=dn(this.markers,t.markers),this.rival=null;try{t.chain.records.length>
0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof un&&(this.rival=t),i instanceof un||i instanceof Wr)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(
({record:i})=>n.hashes.indexOf(i)<t.chain.records.length);this.parts.cursors.merge(t,s.merge(n,t.losses)),n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(
t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){let{proof:e,rollback:t}=this.parts.requester.ledger;return this.parts.directory.evidence??e?.
evidence??t}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??W()),!0),
await this.writer.endLateLeaves(e);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{let a=new wt(i),c=a.sign(b.admission({group:this.id,stream:o,user:n.key.public})),l=o===this.id?{name:n.name,home:n.
home?.server??null}:{name:"",home:null};return this.parts.requester.signEntry(o,{kind:"Join",invite:a.public,proof:c,profile:l},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}get followed(){
return this.parts.reader.channels}followChannel(e){let{channels:t}=this.parts.reader;if(se(v,e),!re(e))throw new q("Misplaced");if(!t.has(e)){if(t.size>=A.channels)throw new q("TooLarge");t.add(e),this.
parts.renew?.()}}unfollowChannel(e){this.parts.reader.channels.delete(e)&&(this.parts.cursors.leave(e),this.parts.renew?.())}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([n,{
messages:s}])=>({stream:xo(n),next:s,time:0}));this.markers=dn(this.markers,t)}clearCursors(){this.parts.cursors.clear()}firstUnread(e){return _l(this.markers,e,this.parts.requester.losses.numbering(e))}async snapshot(){
let e=await this.parts.reader.probe(W());return await this.parts.erasures.review(e),e}read(e,t){return this.parts.reader.read(e,t,W())}async*pages(e,t=0n,n=2n**53n){yield*this.parts.reader.pages(e,t,n,
W())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,W(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let n of t)
se(_,n);return this.parts.reader.members(re(e)?this.id:e,t,W())}async*list(e,t){for await(let{rows:n,numbering:s}of this.parts.reader.list(e,t,W()))for(let[o,i]of n)yield[o,R0[t](i,s)]}async own(e,t){
let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},F0,{signal:W()});return s(),n.answer.own}offers(){return this.parts.reader.offers(W())}lost(){return this.parts.requester.
fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}announceKeys(e=!0){return Fw(this.parts,this,e)}async laterKey(e){return(await this.parts.requester.presentKey({
signal:W(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:Ur(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){return this.writer.sign(
e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(
e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),Ii(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),
i}async follow(e,t){let n=new bf(this.parts,e),s=async o=>{let i=await n.open(o);return Aw(this.parts.requester.record,i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let l=0;l<$i;l++){
let{refusals:f,statement:u}=i.value.answer,h=o.map((d,p)=>{let m=No(f[p]??null)?d.entry.annex.turn:qa(u.value.verdicts[p]),{content:g,annex:w,deadline:y}=d.entry,k=f[p]==="WrongTurn"&&m===w.turn?y:0;return m===
null?d:this.parts.requester.signEntry(d.stream,g,m,void 0,k)});if(h.every((d,p)=>d===o[p]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!n.lost.hasUntold(i.value.
chain)))throw o[0]&&c[0]?br(o[0],c[0]):new q("NoAccess");return await Dw(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};async function Ex(r,e){let t=new Pr(r,e.group,e.hints,e),n=()=>{let l=new Mo(r,e.group);return l.expect(0,e.hints),l.want(e),l},s=async l=>{let[f,u,{server:h,addresses:d}]=[n(),performance.now(),l],p=await f.
askOnce(l);f.chain&&!t.chain?.rival(f.known)&&t.learn(f.known);let m=f.usable?.current??ws(p);return{server:h,addresses:d,isHome:l===r.home,elapsedMs:performance.now()-u,tenure:m}},o=n().searchLinks().
filter(({addresses:l})=>`${l}`!=`${r.home?.addresses}`),i=await Promise.all([...r.home?[r.home]:[],...o].map(s)),a=i.map(({tenure:l})=>l).filter(l=>l instanceof Error),c=a.length<i.length?await t.time().
catch(l=>l):ws(a);return{sources:i,chain:t.chain,authority:c}}var OS=4,AS=500,kf=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;excusedUntil=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(Wn,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),$c)*i/100);this.grace=t===
"Home"?Math.min(s(20),Wc):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(Kc):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Tr(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/OS),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=AS&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}excuse(e){[this.excusedUntil,this.heldAt,this.leaveAt]=[e,Math.max(this.heldAt,e),Math.max(this.leaveAt,
e)]}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Oi.request:0]))}isDoubted(e){return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Di\
rect"&&(this.isLost||this.isDoubted(e))}};var MS=[6e5,66e4],oa={brief:1e3,free:3,most:1e4};function Sf(r,e,t){return{until:r.after(e),cause:t}}function Vd(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var Ef=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;crowded={count:0,due:0};hasSearched=!1;excusedSince=null;isConnected=!1;hasOutrunHome=!1;get all(){return[...this.requests.values()]}answered(e,t,n){
[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),[this.
hasSearched,this.excusedSince]=[!1,null],n==="Direct"&&(this.crowded={count:0,due:0}),this.hasOutrunHome&&=n!=="Home",this.all.some(({isLost:s})=>s)||this.restartSearch(e)}overloaded(e,t){this.excusedSince??=
e.now,(t.way==="Home"||this.hasSearched)&&e.now<this.excusedSince+$c&&t.excuse(e.now+qh)}fail(e,t,n,s){let{way:o,state:i,at:a,pauseMax:c}=n,l=e.now;if(typeof s=="object"){let u=o==="Home"&&e.now<n.excusedUntil;
l=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,(u?2:1)*Wn),u&&(n.excuse(l+Tr(0)),n.excusedUntil=0)}else if(s==="Crowded"&&o==="Direct"){let u=4e3<<Math.min(this.crowded.count,3);e.now>=this.crowded.
due&&(this.crowded={count:this.crowded.count+1,due:e.after([u,2*u])})}else s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add("Direct"):l=e.afterBackoff(++this.failures,
c);[n.state,n.at,n.silentAt]=["Due",l,1/0],typeof s=="object"||s==="Unavailable"||s==="Crowded"?n.hope=l:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<1/0&&(n.heldAt=Math.min(n.
heldAt,e.after(Kc))),n.isHomeUnwell=!0,n.isLost||=this.probes.failed>0,this.hasOutrunHome&&(this.probes.heldDue=Math.min(this.probes.heldDue,this.probes.silentDue)));let f=s==="Behind"||s==="CutOff"||
s==="Declined"?vs:null;if(s==="Lied"&&(f=MS),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.streak,d=u>0&&e.now<a+oa.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=
oa.free&&e.now>h+oa.most&&(f??=vs)}o==="Home"&&f&&(this.detour=Sf(e,f,s==="CutOff"?e:"Fault"))}relocate(e,t){for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(
e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.hasOutrunHome||=this.isLocated&&this.probes.failed>0,this.errand==="Search"&&(this.probes={failed:0,silentDue:0,
heldDue:0}),[this.isLocated,this.failures]=[t,0],[this.hasSearched,this.crowded]=[this.errand==="Search",{count:0,due:0}],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),
this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){[this.probes.failed,this.probes.heldDue]=[0,e.now+Wc];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){
let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.afterBackoff(t),heldDue:e.after(jh)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=
t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;this.hasSearched=!0;let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)
i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("si\
lentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,c),1/0);e.hasCome(s)&&(this.detour??=Sf(e,vs,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=
!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state==="Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.
isLocated&&c.isStuck(e)&&(c.kind="Plain");let l=c.kind==="Direct"||c.barred.has("Home")?"Direct":i;if(l!==c.way&&c.turn(e,l),c.state==="Due"){let f=l==="Direct"&&e.now<this.crowded.due,u=f?Math.max(c.
at,this.crowded.due):c.at;f&&this.hasSearched&&c.excuse(u+qh);let h=c.kind==="Reopen"?Oi.tail:Oi.request,d=typeof o?.cause=="object"?o.cause.now+$h(h,o.cause.random):0,p=l==="Direct"&&(!this.isLocated||
c.barred.has(l)),m=e.hasCome(d);c.hope=Math.max(c.hope,d),c.isLost||=p&&m,!p&&m&&e.hasCome(u)&&(c.state="Sent",this.isConnected||=l==="Direct",e.decide({type:"Send",request:a,way:l}))}c.isStuck(e)&&(this.
isStuck=!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);
let a=this.isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=
[!1,!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Tr(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(jh)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"P\
robe",limit:Tr(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:l}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.
has("Direct")||e.hasCome(l+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var RS=1e3,Of=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new qc(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new Ef)].sort(([c],[l])=>c-l)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=f=>f&&s!=="Reopen"&&e.now>=f.until;i(this.away)&&[...this.routes.values()].every(f=>f.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-oa.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,l=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new kf(e,s,o??1/0,l,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[Vd(t.detour,s),Vd(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):o==="Overloaded"?(s==="Direct"&&this.hasHome&&i.kind==="Direct"&&(i.kind="Plain"),t.
overloaded(e,i)):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&(o.Failed==="Unreachable"||o.Failed==="Crowded")&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):
n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type===
"Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):
n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.
errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){
this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.
regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue=
{wanted:e.now+RS,regular:e.after(vs)}}leave(e,t){this.away=Sf(e,vs,t),e.decide({type:"Close",way:"Home"})}settle(e){for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(
e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[
...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(
s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,n],e.decide({type:"Check",limit:Tr(s.search.rounds)}))}};var Af=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Of(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Wh))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function Ox({key:r},e,t){se(cs,t);let n=lh(Qt(16),t);return r.first.signed(b.charter,{version:Fh,owner:r.public,server:e,salt:n})}async function Ax({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await ht(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(b.charter(i.charter.value)===b.charter(n.value),"OtherRequest"),{id:b.record(i),part:o}}var CS=6e4,TS=1e3,Mf=class{group;board;problem=null;streams=new Map;copy;channels={rows:new Map};loss=0;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),this.followAlike(),
e&&this.recount([e])};constructor(e,t){this.group=e,this.board=t,this.copy=e.aside().copy(),this.followAlike()}followAlike(){for(let e of this.copy.followed)this.group.followed.has(e)||this.copy.unfollowChannel(
e);for(let e of this.group.followed)this.copy.followChannel(e)}async nameChannels(){let e=this.streams.get(this.group.id)?.state.tip.roots.channels;e===this.channels.root||![...this.streams.keys()].some(
re)||(this.channels={root:e,rows:await mi(this.copy)},await this.recount())}async run(){let{board:e,copy:t,group:n}=this;n.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,
t.clearCursors();let o=new Promise(l=>{this.wake=l}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(l=>this.round.abort(l));this.problem=this.round.signal.reason??null,this.
round.signal.aborted||this.drop([...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?vr(o,CS,c).catch(()=>{}):Gc(s,c))}n.onActed.delete(this.acted)}async follow(e){let t=await this.
copy.resume({mode:"Heads",screen:0,signal:e}).catch(n=>{if(!(n instanceof q&&n.refusal==="NoAccess"))throw n});t||await this.passLossOn(!1);for await(let n of t??[]){if(n.kind==="Reconnecting"&&(this.
problem=n.cause),n.kind==="StreamRemoved"&&this.drop([n.stream]),n.kind==="Snapshot"){await this.passLossOn(n.snapshot.streams.length>0);let o=new Map(n.snapshot.streams.map(i=>[i.state.head.stream,i]));
this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{base:void 0,elsewhere:{own:[],end:0n},...this.streams.get(i),view:a,state:a.state});this.problem=null,await this.
nameChannels(),await this.recount()}let s=n.kind==="Commits"&&this.streams.get(n.stream);s&&(s.state=n.state,await this.nameChannels(),await this.recount([n.stream]))}return t!==void 0}async passLossOn(e){
let[{group:t},n]=[this,this.copy.chain?.current.loss??0];n!==this.loss&&(this.loss=n,await t.aside().meetLoss(this.copy).catch(()=>{}),e||this.board.tell({group:t.id,stream:t.id,name:"",count:null,loss:n}))}recount(e=[
...this.streams.keys()]){let{round:t}=this,n=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(n).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:n},
s]=[this,this.streams.get(e)];if(!s||n.signal.aborted)return;let[{numbering:o,storedMember:i},{tip:a,settings:c}]=[s.view,s.state],l=re(e)?rt(i.floor-1n,0n):i.joined,f=Lw(e,o),u=n.held().filter(R=>f.includes(
R.stream)&&R.next>Fi(t.markers,R.stream));u.length>0&&(t.markers=dn(t.markers,u));let[h,d]=[_l(t.markers,e,o),Fi(t.markers,Ll(e))],{start:p,end:m}=Iw(o,h,l,a.tree.size),g=Os(a.messages),y=(p>=m?g:s.base?.[0]===
p?s.base[1]:null)??await this.messagesBefore(e,p)??g;s.base=p<=m?[p,y]:void 0,await this.findOwn(s,p,qe(d,m));let k=[...t.aside().fates.messagesIn(e,p,m),...s.elsewhere.own],S=Bw(g-y,[...new Set(k.map(
R=>R.position))],{start:p,end:m},o),I=k.filter(R=>o.has(R.position)).sort((R,$)=>Number(R.position-$.position)).at(-1);if(I&&(S===0||I.position>=d)){let{position:R,time:$}=I,P=S===0?Il(e,o,R,$):[{stream:Ll(
e),next:R+1n,time:$}];t.markers=dn(t.markers,P),n.marked()}let{name:L}=this.channels.rows.get(e)??c;this.streams.has(e)&&n.tell({group:t.id,stream:e,name:L,count:S,loss:this.loss})}async findOwn(e,t,n){
let[s,o]=[rt(t,e.elsewhere.end),e.elsewhere.own.filter(i=>i.position>=t)];if(s<n){let i={kind:"MessagesBefore",start:s,end:n,count:TS};for(let{position:a,header:c,entry:l}of(await this.copy.read(e.state.
head.stream,i)).page)l?.author===this.board.user&&c.class==="Message"&&o.push({position:a,time:c.time})}e.elsewhere={own:o,end:rt(e.elsewhere.end,n)}}async messagesBefore(e,t){let n=(await this.copy.read(
e,{kind:"From",start:t,count:1})).page[0]?.header;return n&&_w(n)}drop(e){for(let t of e){let n=this.streams.has(t)?(this.channels.rows.get(t)??this.streams.get(t)?.state.settings)?.name:void 0;this.streams.
delete(t),n!==void 0&&this.board.tell({group:this.group.id,stream:t,name:n,count:null,loss:this.loss})}}};var LS=15e3,IS=4,Rf=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let n=()=>this.marks.made++,s={signal:this.closed.signal,user:e.key.public,held:()=>this.held.markers,marked:n,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,
new Mf(o,s)])),this.keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?
yield e:await new Promise(t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let n=this.counters.get(e);if(!n)throw new RangeError("that group is not in this inbox");let s=n.group.aside().losses.numbering(
t.stream),o=Il(t.stream,s,t.position,t.header.time);n.group.markers=dn(n.group.markers,o),this.marks.made++,n.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:n}=this.marks;
for(let s of t>n?this.groups:[])await s.aside().persist();for(let s=1;!await this.exchange();s++)if(s===IS)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.
get(e)?.problem??null}close(){this.closed.abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await Ct(LS,e).catch(()=>{}))(this.
marks.made>this.marks.synced||[...this.counts.values()].some(({count:n})=>n))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:n}=this.user,[s,o]=[e.vault([]),this.groups.
flatMap(({markers:h})=>h)];if(!t||!s)return!0;let[{version:i,tag:a},c]=[this.held,Sh(this.held.markers,o)],l=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},f=e.signed(b.deposit,
{home:t.server,vault:{...s,notes:[],markers:l}}),{value:u}=await ht(t,{kind:"Deposit",value:f},"Markers",n);if(u.version===0n&&a!==0n||u.bytes.length>0){let h=u.bytes.length<8?0n:Le(F,u.bytes.slice(-8));
this.held={version:u.version,tag:h,markers:e.openMarkers(u.bytes)},await Promise.all([...this.counters.values()].map(d=>d.recount()))}return!Sh(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);
t?.count===e.count&&t.name===e.name&&t.loss===e.loss||(e.count===null?this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};var _S=64,BS=1024,NS=1577836800;function Xd(){return Math.min(Math.max(Math.floor(Date.now()/1e3)-NS,0),2**31)}async function Mx({timeLimitMs:r},e,t){let n=Math.max(t,Xd())+BS,s={highest:t,answering:[],
silent:new Map};return await ia(e,async o=>{try{let i=await o.laterKey(r)??0;i<=n&&(s.highest=Math.max(s.highest,i)),s.answering.push(o)}catch(i){i instanceof yt?s.answering.push(o):i instanceof Bt&&i.
block.what==="DeletedGroup"||s.silent.set(o.id,i)}}),s}async function ia(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=await e(i)};return await Promise.all(Array.from(
{length:_S},s)),t}function la(r,e){return r instanceof ke&&r.failure===e}function fa({key:r},e,t){let[n,s]=[(e.residence?.serial??0n)+1n,BigInt(Date.now())];return r.residence(n>s?n:s,t)}async function aa(r,e,t){await ca(
r,e,t).catch(n=>{if(!(it(n,"Full")||n instanceof Bt||la(n,"PartialList")))throw n})}async function Cf(r,e){let[{home:t,key:n},s]=[r,[...r.formerHomes.map(Tf),...e]];t&&await ca(r,t,{notes:s}).catch(async o=>{
if(!la(o,"Outdated")||!n.phrase)throw o;let i=await Hr(r,n.phrase);if(i.moveFrom(t.server)?.home!==null)throw o;await ca(r,t,{notes:s,residence:fa(r,i,Or(r))})})}async function ca(r,e,{notes:t=[],residence:n,
gap:s}){let o=r.mayLackGroups&&!n?"Unfollowed":r.isFirstHome?null:"Unknown";if(!await Cx(r,e,{notes:t,gap:s??(o&&{kind:o})},a=>({kind:"Deposit",value:r.key.signed(b.deposit,{home:e.server,vault:{...a,
residence:n??null}})})))throw new ke("PartialList")}async function Rx(r,e,t,n,s){await Cx(r,t,s,o=>({kind:"Relist",value:e.recovery().signed(b.relisting,{home:t.server,over:b.vaultList(n),vault:o})}))}
async function Cx(r,e,t,n){let s=r.key.vault(t.notes??[]);if(!s)return!0;let o=s.notes.length<=A.vaultNotes,i=o||t.gap?.kind==="Unfollowed"?t.gap??null:{kind:"Unlisted"},a={...s,notes:s.notes.slice(0,
A.vaultNotes),gap:i};return await ht(e,n(a),"Done",r.timeLimitMs).catch(c=>{throw it(c,"NotAllowed")?new ke("Outdated"):c}),o}async function Tx(r){let[{key:e,home:t},n]=[r,new Map];if(!e.phrase)throw new ke(
"NeedsPhrase");let s=await Hr(r,e.phrase);if((s.latest?.keys.number??0)>e.keys.number)throw new ke("Outdated");let o=fa(r,s,Or(r)),i=async({notes:c,gap:l})=>{let f=Yd(c.filter(({kind:u})=>u==="Group"));
t&&await aa(r,t,{notes:f,residence:o,gap:r.mayLackGroups?{kind:"Unfollowed"}:l})},a=async({link:c,held:l,error:f})=>{try{if(!l&&!la(f,"NoAccount"))throw f;await aa(r,c,{residence:o})}catch(u){it(u,"No\
tRegistered")||n.set(c.server,u)}};return await i(s),await Promise.all(s.homes.slice(t?1:0).map(a)),n.size===0&&await i(await Hr(r,e.phrase)),n}async function Lx(r,e){let{key:t,home:n,timeLimitMs:s}=r;
if(!n)throw new RangeError("the client has no home");let o=t.phrase&&await Hr(r,t.phrase),i=o?.at(n.server);o&&i?.held&&!Yi(i)&&await aa(r,n,{residence:fa(r,o,null)});for(let a of t.phrase?[t.phrase.recovery(),
t.first]:[t.first]){let c=l=>a.signed(b.unregistration,{user:t.public,home:n.server,handle:e,place:l});try{return await Bl(n,l=>({kind:"Unregister",value:c(l)}),s)}catch(l){if(!it(l,"NotAllowed"))throw l}}
throw new ke(t.phrase?"Outdated":"NeedsPhrase")}function Ix(r){return se(Ce,r).length<=A.noteBytes/2}function Tf(r){return r.addresses.length<=1||Ix(r)?{kind:"Home",value:r}:Tf({...r,addresses:r.addresses.
slice(0,-1)})}function ua({id:r,card:e}){let t=(e?[e.value.hint]:[]).filter(Ix);return{kind:"Group",id:r,hints:t}}function Po(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,
...n.get(s.id)??[]]);for(let{id:s}of e)n.delete(s);return[...e.map(s=>Pr.restore(r,s.save())),...[...n].map(([s,o])=>new Pr(r,s,o))]}function Yd(r){let e=new Map;for(let t of r)t.kind==="Group"&&(t.hints.
length>0||!e.has(t.id))&&e.set(t.id,t);return[...r.filter(({kind:t})=>t==="Handle").slice(0,1),...e.values()]}async function _x(r){let{key:e,home:t}=r;if(!e.phrase)throw new ke("NeedsPhrase");let n=await Hr(r,e.phrase);if(!t||!la(n.at(t.server)?.error,"NoAccount"))return n;let{phrase:s}=e;return ca(r,t,{}).then(
()=>Hr(r,s),()=>n)}function Jd(r,e){let t=e.moveFrom(r.home?.server)?.home??null;if(t&&!e.at(t.server)?.link.addresses.length)throw new ke("Moved");return t}async function Bx(r,e,t,n){let s=Po(r,t,e.notes),
o=Math.max(e.latest?.keys.number??0,r.key.keys.number),{highest:i,answering:a,silent:c}=await Mx(r,s,o),l=r.key.replacement(Math.max(i,e.gap?Xd():0)),f=r.home?l.atHome(Or(r)):l,{isTaken:u,refusals:h,unreached:d}=await HS(
{...r,key:f},e,a),p=[...h,...e.homes.flatMap(({error:w})=>w??[]),...c.values()];if(!u)throw p[0]??new ke("NobodyToTell");let m=!n&&e.moveFrom(r.home?.server)!==null,g=PS(r,e,n)??d??(m?new ke("PartialL\
ist"):null);return{keyring:f,groups:s,notes:e.notes,isAllListed:n,doubt:g,silent:c}}async function HS(r,e,t){let n=[],s=h=>h.then(()=>!0,d=>{n.push(d)}),o=fa(r,e,Or(r)),i=({link:h,held:d})=>d&&s(aa(r,
h,{residence:o})),a=e.at(r.home?.server),c=a&&await i(a),l=[c,...await Promise.all(e.homes.filter(h=>h!==a).map(i))],[f]=n,u=async h=>{if(await h.laterKey(r.timeLimitMs)!==null)throw new q("WrongKey")};
return c||l.push(...await ia(Po(r,t,[]),h=>s(u(h)))),{isTaken:l.includes(!0),refusals:n,unreached:f}}function PS({key:r,home:e,mayLackGroups:t},{homes:n,hasMore:s,gap:o},i){let a=n.find(({link:l,held:f})=>!f&&
(!i||l.server===e?.server)),c=s||o?.kind==="Unfollowed"||o&&!r.isBound||!e&&t;return a?.error??(c&&!i?new ke("PartialList"):null)}async function Nx(r,e,t){let[n,s,{phrase:o}]=[new Set(e.map(({id:f})=>f)),
new Map,r.key],i=f=>f.announceKeys(t!==null).catch(u=>s.set(f.id,u)),a=async()=>{if(!t||!o)return Cf(r,e.map(ua)).then(()=>null);let f=await Hr(r,o),u=Po(r,[],f.notes).filter(({id:p})=>!n.has(p)),h=US(
r,o,f,e,t.isAllListed).catch(p=>p),[d]=await Promise.all([h,ia(u,i)]);return t.doubt??d},[c]=await Promise.all([a().catch(f=>f),ia(e,i)]),l=[...t?.silent??[]].find(([f])=>!s.has(f));return{home:c??l?.[1]??
null,groups:s}}async function US(r,e,t,n,s){let o=t.at(r.home?.server);if(!o)return;if(!o.held)throw o.error;let i=({link:l,hint:f})=>!s||l.addresses.length===0&&f.addresses.length>0,c=[...t.homes.filter(
l=>l!==o&&l.held?.keyring.keys.number!==r.key.keys.number).filter(i).map(({hint:l})=>Tf(l)),...Yd([...t.notes,...n.map(ua)])];await Rx(r,e,o.link,o.held.vault,{notes:c,gap:s?null:t.gap})}var Uo=class r{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:n,home:s,formerHomes:o=[],mayLackGroups:i=!1,isFirstHome:a=!1,name:c="",timeLimitMs:l=2e4,
spotCheckAfterMs:f=6e4,vouches:u=!0,protectsOwnership:h=!0,asksBeforeRepeating:d=!0}=e;if(!ot(c,A.labelBytes))throw new RangeError(`a name has at most ${A.labelBytes} bytes`);if(!(f>0))throw new RangeError(
"spotCheckAfterMs must be more than 0");let p=s?new Ai(n,s.server,n.addresses(s)):null,[m,g]=[new Yc(n,p!==null),new Af(p,l)],w=s?.addresses&&{server:s.server,addresses:s.addresses},y=w&&or(w)?w:null;
this.user={key:t instanceof Vt?t:Vt.import(t.exportSeed()),name:c,home:p,homeHint:y,formerHomes:o.filter(({server:k})=>k!==s?.server),mayLackGroups:i,isFirstHome:a,links:m,cards:new Map,dispatcher:g,timeLimitMs:l,
spotCheckAfterMs:f,vouches:u,protectsOwnership:h,asksBeforeRepeating:d}}async register(e,t){let{key:n,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");
let a={user:n.public,home:s.server,handle:e,certificate:n.credential};await Bl(s,l=>{let f=n.signed(b.registration,{...a,place:l});return t?{kind:"RegisterWithToken",registration:f,token:t}:{kind:"Reg\
ister",value:f}},i),o.tellAll({type:"Mended"})}unregister(e){return Lx(this.user,e)}get keyring(){return this.user.key}get home(){return this.options.home}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){
let{user:n}=new r({...t,key:e.recovery()}),s=await Hr(n,e),o=s.moveFrom(t.home?.server)!==null,i=o?Jd(n,s)??void 0:t.home,a=s.at(i?.server);if(i&&!a?.held)throw a?.error;if(o&&!i&&s.notes.length===0)throw new ke(
"NoAccount");let c=s.latest??Vt.restore(e,null),l=o?c.atHome(s.residence?.home??null):i?c.atHome(Or(n)):c,f=s.homes.filter(d=>d!==a&&!(i&&Yi(d))).map(({hint:d})=>d),u=new r({...t,key:l,home:i,formerHomes:f,
mayLackGroups:t.mayLackGroups||!i}),h=!i||s.hasMore||s.gap?new ke("PartialList"):null;return{...u.withGroups([],s.notes),gap:s.homes.find(({held:d})=>!d)?.error??h}}deposit(e,t){return Cf(this.user,[{
kind:"Handle",value:e},...t.map(ua)])}async tellFormerHomes(){let{key:e,formerHomes:t}=this.user;return!e.certificate||t.length===0?new Map:Tx(this.user).catch(n=>new Map(t.map(({server:s})=>[s,n])))}replacement(e){
return this.nextClient(e,!1)}replacementOfAll(e){return this.nextClient(e,!0)}async nextClient(e,t){let n=await _x(this.user),s=Jd(this.user,n),{user:o,options:i}=s?new r({...this.options,home:s}):this,
{keyring:a,groups:c,notes:l,...f}=await Bx(o,n,e,t),u=new r({...i,key:a}).withGroups(c,l);u.client.replacing=f;for(let[h,d]of u.groups.entries())e[h]?.handOn(d);return u}announceKeys(e){return Nx(this.
user,e,this.replacing)}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Po(this.user,e,t),handle:n,gap:null}}async found(e,t,n="SinceJoin"){if(!ot(t,A.streamNameBytes))
throw new RangeError(`a name has at most ${A.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(
e,o);return await i.create(t),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return Ox(this.user,e,t)}async chartered(e,t){let{addresses:n}=e;this.keyring.homeProof(Or(this.user),
ue);let{id:s,part:o}=await Ax(this.user,e,t),i=this.group(s,n?[{server:e.server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=$n(e),s=this.invited(n);return{group:s,session:await s.join(
n,t)}}async diagnose(e){return Ex(this.user,$n(e))}invited(e){return new Pr(this.user,e.group,e.hints,e)}group(e,t=[]){return new Pr(this.user,e,t)}async open(e,t){let n=await e.read(),s=n===null?await t():
this.restore(n);return s.keepIn(e),n===null&&await s.persist(),s}inbox(e){return new Rf(this.user,e)}restore(e){return Pr.restore(this.user,e)}};var ha=class{addresses({web:e}){return e&&DS(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+lg,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.headers.get("content-type");if(i&&!i.startsWith("application/octet-stream"))throw new Error(
`an answer of the type ${i}`);let a=o.body.getReader();for(let c=await a.read();!c.done;c=await a.read())yield c.value}};function DS(r){if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(
r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function N(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function Xe(r,e,...t){let n=N("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function Hx(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function ee(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function pe(r){return N("bdi","",Ar(r))}function Ar(r){return r.replace(/\p{Bidi_Control}/gu,"")}function Lf(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function ts(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(Lf(r.value)?"":"Type a name that can be seen.")),r}function Zd(r){return Lf(r)?.toUpperCase()??""}function If(r,e){let t=N("span",
"avatar",Zd(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function _f(r,e){let t=r.querySelector(".unread")??r.appendChild(
N("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function rs(...r){let e=Object.assign(Xe("close",()=>t.remove()),{ariaLabel:"Close"}),t=N("p","banner",N("span","",...r),e);return t}
function Mn(r){let e=N("code","",r.slice(0,8));return e.title=r,e}function nt(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function Bf(){let{port1:r,port2:e}=new MessageChannel;return new Promise(
t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var Px={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},Nf=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Px))this.lines.
set(e,Object.assign(N("li",""),{id:`check-${e}`})),this.set(e,"waiting");ee("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(ee("details").className=`pill mark ${t}`),s?.replaceChildren(N("strong","",Px[e],N("span","unseen",`: ${t}. `)),N("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=N("span","who",...t?[pe(t)," "]:[],Mn(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${nt(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return N("li",a?"current":"",this.server(o),N("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});ee("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${nt(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var FS=2e3;function da(r){return(r instanceof ne?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof De)}async function Ht(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,FS*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof ne||n instanceof zt)||da(n))throw n;e(n),await t}}}var tp=(r,e)=>e.some(t=>r instanceof t),Ux,Dx;function jS(){return Ux||(Ux=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function qS(){return Dx||(Dx=["advance","continue","continueP\
rimaryKey"].map(r=>IDBCursor.prototype[r]))}var rp=new WeakMap,Qd=new WeakMap,Hf=new WeakMap;function KS(r){let e=new Promise((t,n)=>{let s=()=>{r.removeEventListener("success",o),r.removeEventListener(
"error",i)},o=()=>{t(Ds(r.result)),s()},i=()=>{n(r.error),s()};r.addEventListener("success",o),r.addEventListener("error",i)});return Hf.set(e,r),e}function $S(r){if(rp.has(r))return;let e=new Promise(
(t,n)=>{let s=()=>{r.removeEventListener("complete",o),r.removeEventListener("error",i),r.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{n(r.error||new DOMException("AbortError","AbortError")),
s()};r.addEventListener("complete",o),r.addEventListener("error",i),r.addEventListener("abort",i)});rp.set(r,e)}var np={get(r,e,t){if(r instanceof IDBTransaction){if(e==="done")return rp.get(r);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return Ds(r[e])},set(r,e,t){return r[e]=t,!0},has(r,e){return r instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in r}};function Kx(r){np=r(np)}function WS(r){return qS().includes(r)?function(...e){return r.apply(sp(this),e),Ds(this.request)}:function(...e){return Ds(r.apply(sp(this),e))}}function GS(r){return typeof r==
"function"?WS(r):(r instanceof IDBTransaction&&$S(r),tp(r,jS())?new Proxy(r,np):r)}function Ds(r){if(r instanceof IDBRequest)return KS(r);if(Qd.has(r))return Qd.get(r);let e=GS(r);return Object.is(e,r)||
(Qd.set(r,e),Hf.set(e,r)),e}var sp=r=>Hf.get(r);function $x(r,e,{blocked:t,upgrade:n,blocking:s,terminated:o}={}){let i=indexedDB.open(r,e),a=Ds(i);return n&&i.addEventListener("upgradeneeded",c=>{n(Ds(
i.result),c.oldVersion,c.newVersion,Ds(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",l=>s(l.oldVersion,l.newVersion,l))}).catch(()=>{}),a}var zS=["get","getKey","getAll","getAllKeys","count"],VS=["put","add","delete","clear"],ep={};function Fx(r,e){if(!(r instanceof IDBDatabase&&!(e in r)&&typeof e=="string"))return;if(ep[e])return ep[e];
let t=e.replace(/FromIndex$/,""),n=e!==t,s=VS.includes(t);if(!(t in(n?IDBIndex:IDBObjectStore).prototype)||!(s||zS.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),l=c.store;return n&&(l=l.index(a.shift())),(await Promise.all([l[t](...a),s&&c.done]))[0]};return ep[e]=o}Kx(r=>({...r,get:(e,t,n)=>Fx(e,t)||r.get(e,t,n),has:(e,t)=>!!Fx(e,t)||r.has(e,t)}));
var XS=["advance","continue","continuePrimaryKey"],jx={},op=new WeakMap,Wx=new WeakMap,YS={get(r,e){if(!XS.includes(e))return r[e];let t=jx[e];return t||(t=jx[e]=function(...n){op.set(this,Wx.get(this)[e](
...n))}),t}};async function*JS(...r){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...r)),!e)return;e=e;let t=new Proxy(e,YS);for(Wx.set(t,e),Hf.set(t,sp(e));e;)yield t,e=await(op.get(t)||
e.continue()),op.delete(t)}function qx(r,e){return e===Symbol.asyncIterator&&tp(r,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&tp(r,[IDBIndex,IDBObjectStore])}Kx(r=>({...r,get(e,t,n){return qx(
e,t)?JS:r.get(e,t,n)},has(e,t){return qx(e,t)||r.has(e,t)}}));var Fs=class{constructor(e,t){this.databaseName=e;this.name=t}databaseName;name;database;read(e){return this.use(async t=>await t.get(this.name,e)??null)}readAll(){return this.use(e=>e.getAll(this.name))}update(e,t){
return this.use(async n=>{let{store:s,done:o}=n.transaction(this.name,"readwrite",{durability:"strict"}),i=async()=>{let a=t(await s.get(e)??null);return await s.put(a,e),a};return(await Promise.all([
i(),o]))[0]})}async use(e){let t=this.database,n=await t?.catch(()=>null);try{if(n)return await e(n)}catch(s){if(!(s instanceof DOMException&&s.name==="InvalidStateError"))throw s}return(!this.database||
this.database===t)&&(this.database=$x(this.databaseName,1,{upgrade:s=>s.createObjectStore(this.name)})),e(await this.database)}};var ns="guildhall.keys",ZS=new Fs(ns,"keys");function ip(){let[r,e]=[localStorage.getItem(ns),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:null}var Gx;async function zx(){
await ap(r=>r??ip()??cp(Vt.generate()))}function cr(){return ip()??Gx}async function ap(r){let e=await ZS.update(ns,t=>JSON.stringify(r(t?JSON.parse(t):null)));Gx=JSON.parse(e),localStorage.setItem(ns,
e)}function pa(r){return ap(()=>r)}function Do(r){return ap(e=>({...e??cr(),...r}))}function cp(r){return{keyring:r.export(),unsaved:r.phrase?.words()}}function lp(r){let e=ip();return e!==null&&Vt.import(
e.keyring).public===r}var fp=({id:r})=>`guildhall.told.${r}`;function up(r){r.chain&&localStorage.getItem(fp(r))===null&&hp(r)}function Pf(r){return up(r),Number(localStorage.getItem(fp(r)))}function hp(r){localStorage.setItem(
fp(r),`${r.chain?.current.loss??0}`)}var Vx=(r,{id:e})=>`guildhall.unstored.${r}.${e}.`,dp=0;async function pp(r,e,t){let n=Vx(r,e)+t.id;dp=Math.max(dp+1,Date.now());try{localStorage.setItem(n,sa({order:dp,...t}))}catch{}await e.outbox.add(
t.id,t.stream,t.content).finally(()=>localStorage.removeItem(n))}function Xx(r,e){let n=Object.keys(localStorage).filter(s=>s.startsWith(Vx(r,e))).map(s=>({key:s,item:Gd(localStorage.getItem(s)??"")}));
return n.sort((s,o)=>s.item.order-o.item.order),Promise.all(n.map(({key:s,item:o})=>e.outbox.get(o.id)?localStorage.removeItem(s):pp(r,e,o)))}var Uf="guildhall.group.",Yx="guildhall.open.",QS=2e3,eE=new Intl.Collator(void 0,{numeric:!0});function Zx(){navigator.storage?.persist()}function Fo(){return localStorage.getItem("guildhall.name")??
""}function ma(r){localStorage.setItem("guildhall.name",r)}function os(){return Object.keys(localStorage).filter(t=>t.startsWith(Uf)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,n)=>eE.
compare(t.name,n.name))}var Jx=new Fs("guildhall","groups"),Qx=new Fs("guildhall.memberships","memberships");async function eb(){for(let r of await Qx.readAll()){let{user:e,id:t,name:n}=JSON.parse(r);
!ss(t)&&lp(e)&&localStorage.setItem(Uf+t,JSON.stringify({id:t,name:n}))}}function tE(r){return{read:()=>Jx.read(r),update:async e=>{await Jx.update(r,e)}}}var Qr=class r{constructor(e,t,n,s){this.group=
e;this.user=t;this.store=n;[this.name,this.end]=[s?.name,s?.end??null],this.open=sessionStorage.getItem(Yx+e.id)??s?.open??e.id,up(e);let o=()=>this.state==="owed"&&this.save();addEventListener("pageh\
ide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;state="ready";isKept=!1;static async open(e,t,n=null){let[s,o]=[ss(t),tE(t)],i=await o.read(),a=i??s?.saved,c=a?e.
restore(a):n?e.invited(n):e.group(t);return i===null&&c.markDeliveredRead(),new r(c,e.keyring.public,o,s)}keep(){return this.isKept?this.group:(this.group.keepIn(this.store),Xx(this.user,this.group),this.
isKept=!0,this.group)}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,sessionStorage.setItem(Yx+this.group.id,e),this.list(ss(this.group.id)?.saved)}async save(){if(this.name===void 0)return;
let[{user:e,name:t},{id:n}]=[this,this.keep()],s=ss(n)?.name!==t;await Promise.all([this.group.persist(),s&&Qx.update(n,()=>JSON.stringify({user:e,id:n,name:t}))]),this.list(void 0)}list(e){if(!lp(this.
user))return;let{group:t,name:n="",open:s,end:o}=this,i={id:t.id,name:n,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(Uf+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="ready"){this.
state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},QS)}};function ss(r){return JSON.parse(localStorage.getItem(Uf+r)??
"null")}function lr(){return Vt.import(cr().keyring)}function rb(){let r=({public:t,keys:n})=>`${t} ${n.number}`,e=r(lr());addEventListener("storage",({key:t})=>t===ns&&r(lr())!==e&&location.reload())}function qf(){
return cr().unsaved}function Df(r){return Promise.all(os().map(async({id:e})=>(await Qr.open(r,e)).group))}function rE({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not \
take the change, and your earlier key may still work there`);if(r)throw r}var nE=3e3,jf=class{constructor(e){this.home=e;this.options={home:e,transport:new ha}}home;options;isReplacing=!1;client(e=""){
let[t,n]=[lr(),!!cr().listed];return new Uo({...this.options,key:t,name:e,protectsOwnership:!qf(),mayLackGroups:n&&!t.isBound,isFirstHome:!n})}async register(e,t){await e.register(Ff(e),t).catch(n=>{if(!(n instanceof
_e&&n.problem.kind==="HandleTaken"))throw n})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,nE));await Promise.race([Ht(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&
(await e.deposit(Ff(e),[t,...await Df(e)]),cr().listed||await Do({listed:!0}))}async addPhrase(){let e=cr();await pa(cp(lr().withRecovery()));let t=this.client();await t.deposit(Ff(t),[]).catch(async n=>{
throw n instanceof ke&&await pa(e),n}),rE(await t.announceKeys(await Df(t)))}async confirmSaved(e){let t=this.client(),{server:n,addresses:s=[]}=this.home,o=t.keyring.unlocked(zr.parse(e)).atHome({server:n,
addresses:s});await this.register(t),await t.deposit(Ff(t),await Df(t)),await Do({keyring:o.export(),unsaved:void 0,listed:!0})}async replaceKey(e,t,n){let s=this.client().withKeys(lr().unlocked(zr.parse(
e))),o=await Df(s),{client:i,groups:a}=await(t?s.replacementOfAll(o):s.replacement(o));await pa({keyring:i.keyring.export(),listed:!0,unfinished:{groups:[],isInDoubt:!0}}),this.isReplacing=!0;let c=await i.
announceKeys(a),l=[...c.groups.keys()].map(d=>({id:d,name:ss(d)?.name||d.slice(0,8)})),f=l.filter(({id:d})=>n.includes(d)),[u,h]=[l.filter(d=>!f.includes(d)),c.home!==null];await Do({gone:f,news:h||u.
length>0?void 0:"replaced",unfinished:h||u.length>0?{groups:u,isInDoubt:h}:void 0}),await tb(i,a.slice(o.length))}async restore(e){let[{client:t,groups:n,gap:s},o]=[await Uo.recover(zr.parse(e),this.options),
lr()],i=o.public===t.keyring.public;if(!i&&os().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");let a=(i&&o.keys.number>t.keyring.keys.number?
o:t.keyring).export();await pa({keyring:a,listed:!0,news:s?"partial":void 0,unfinished:a===cr().keyring?cr().unfinished:void 0}),await tb(t,n)}};async function tb(r,e){let t=async n=>{let s=await n.snapshot().
catch(()=>null),o=await Qr.open(r,n.id);o.group.merge(n.save()),o.name=s?s.streams[0]?.state.settings.name:o.name??n.id.slice(0,8),await o.save()};await Promise.all(e.map(t))}function Ff({keyring:r}){
return`web-${r.public.slice(0,16)}`}var nb="No server could answer for this group. Try again in a moment.",sE={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite l\
ets you in."};function mp(r,e){return r instanceof ne&&r.errors.some(({cause:t})=>t instanceof _e&&t.problem.kind===e)}function Rn(r){let e=r instanceof q&&sE[r.refusal];if(e)return e;if(r instanceof _e&&
r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(r instanceof Ut)return`No receipt came, so that may or may not be saved. ${Rn(r.cause)}`;
if(r instanceof nr)return"The server has lost a ban or a kick of yours, or the end of an invite. Send that again, or dismiss it, first.";if(r instanceof Gt)return"The server is full. Members can still\
 read, leave and delete. Ask its operator for more room.";let t=o=>mp(r,o);if(t("Full"))return"Your home says that the group's server is full. Ask its operator for more room.";if(t("Stopped"))return"Y\
our home says that the group is stopped. Ask the operator of its server.";if(r instanceof _e&&r.problem.kind==="BadToken")return"That token is not valid. It may have expired, or be used up.";if(gp(r))
return`This server does not let you register. Ask its operator for a token, or to allow your key: ${lr().public}`;let n=da(r);if(n)return`A server's answer failed the check \u201C${n.failure}\u201D, and wa\
s thrown away.`;if(r instanceof ne)return nb;let s=Ar(r instanceof Error?r.message:String(r));return`${s.charAt(0).toUpperCase()}${s.slice(1)}.`}function sb(r){let e=Rn(r instanceof Ut?r.cause:r);return`${e===
nb?"No receipt has come yet.":e} The page keeps trying.`}function gp(r){return r instanceof _e&&r.problem.kind==="NotAllowed"}function We(r,...e){let t=r instanceof Ve&&r.evidence,n=t?Xe("link",()=>oE(
t),"Save the evidence"):"";ee("problem").replaceChildren(rs(Rn(r),n&&" ",n,...e))}async function Kf(r,e){r.inert=!0;try{await e()}catch(t){r.inert=!1,We(t)}}function Cn(){ee("problem").replaceChildren()}
function oE(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var Tn=ee("dialog");function Kt(r,e,t,n){let s=!1,[o,i]=[N("p",""),N("button","",t)];[o.role,i.type,Tn.ariaLabel]=["alert","submit",r];let a=Xe("link",()=>Tn.close(),"Not now"),c=N("form","",N("h1","",
r),...e,o,N("footer","",i,a));return c.addEventListener("submit",async l=>{l.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await n(),s=!0,c.isConnected&&Tn.close()}catch(f){o.append(Rn(f))}i.
disabled=!1}),Tn.replaceChildren(c),Tn.onclose=()=>Tn.open||c.remove(),Tn.open||Tn.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(l=>Tn.addEventListener("close",()=>l(s),{once:!0}))}
function Jt(r,e){return N("label","",r,e)}var $f=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e?.settings.rules.locked&&e.role==="Member",s=e&&!e.settings.rules.closed&&!n,o=s&&(e.role!=="Member"||!e.settings.rules.
no_circles);js("new-circle",o&&(()=>this.createCircle()));let i=s&&e.role!=="Member";js("new-channel",i&&(()=>this.createChannel(e)));let a=t?.channel;if(js("change-channel",i&&a&&(()=>this.changeChannel(
t.id,a))),t&&re(t.id)){js("make-invite",i&&(()=>this.invite(e,e))),js("leave",()=>{this.group.unfollowChannel(t.id),this.enter(this.group.id)}),ee("leave").textContent="Stop following this channel";return}
js("make-invite",s&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let c=t?.id===this.group.id;js("leave",t&&!(c&&t.role==="Owner")&&(()=>this.leave(t))),ee("leave").textContent=`Leave this ${c?"group":
"circle"}`}createChannel({settings:e}){let[t,n]=[ts(N("input","")),ob(e.full_since!==null)],s=["Every member can read a channel.",Jt("Name",t),Jt("Newcomers can read what came before them",n)];Kt("New\
 channel",s,"Create",async()=>this.enter(await uh(this.group,t.value.trim(),n.checked?"Full":"SinceJoin")))}changeChannel(e,t){let n=Object.assign(ts(N("input","")),{value:t.name}),s=ob(t.is_archived),
o=[Jt("Name",n),Jt("Archived: it can be read, and nobody posts",s)];Kt("Change this channel",o,"Save",async()=>{n.value.trim()!==t.name&&await hh(this.group,e,n.value.trim()),s.checked!==t.is_archived&&
await dh(this.group,e,s.checked)})}createCircle(){let e=ts(N("input",""));Kt("New circle",["Only those whom you invite can see a circle, or tell that it exists.",Jt("Name",e)],"Create",async()=>this.enter(
await this.group.createCircle(e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=N("div","",`${s} the lin\
k can join `,pe(t.settings.name)," for 7 days.");Kt("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(N("textarea",""),{value:i,
readOnly:!0,rows:5});Kt("Invite people",[o,Jt("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no\
 longer be able to read ",pe(t.name),`${n}. Your messages stay.`];Kt("Leave?",[N("div","",...s)],"Leave",()=>this.group.leave(e))}};function ob(r){return Object.assign(N("input",""),{type:"checkbox",checked:r})}
function js(r,e){Object.assign(ee(r),{hidden:!e,onclick:e||null})}var jo=class{root;choose;name=pe("");constructor(e,t){this.choose=Xe(e,t,this.name),this.root=N("li","",this.choose)}draw(e,t,n){this.name.textContent!==Ar(e)&&(this.name.textContent=Ar(e)),_f(this.choose,
t),this.choose.ariaCurrent=String(n)}};var ib="0".repeat(64),Wf=class{constructor(e,t,n){this.group=e;this.choose=t;this.onChange=n}group;choose;onChange;rows=new Map;buttons=new Map;listed=ib;wanted=ib;isListing=!1;buttonOf(e){let t=this.
buttons.get(e)??new jo("channel",()=>this.choose(e));return this.buttons.set(e,t),t}async follow({tip:e}){if(this.wanted=e.roots.channels,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.
wanted;){let t=this.wanted;this.rows=await Ht(()=>mi(this.group)),this.listed=t,this.draw(),this.onChange()}}catch(t){t instanceof q||We(t)}this.isListing=!1}}draw(){let t=[...this.rows].sort(([,s],[,
o])=>Number(s.is_archived)-Number(o.is_archived)).map(([s,{name:o,is_archived:i}])=>{let[a,c]=[this.buttonOf(s),this.group.followed.has(s)];return c||a.draw(o,0,!1),a.root.classList.toggle("quiet",i||
!c),a.root}),n=ee("channels");(t.length!==n.children.length||t.some((s,o)=>s!==n.children[o]))&&n.replaceChildren(...t)}};var Gf=class{constructor(e,t,n){this.user=e;this.stream=t;this.send=n;this.box.value=sessionStorage.getItem(this.key)??"";let s=ee("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=ee("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){ee("compose").hidden=!this.box.
value}submit(){Cn();try{if(new TextEncoder().encode(this.box.value).length>A.bodyBytes)throw new RangeError(`a message has at most ${nt(A.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){We(e)}}};var iE={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},aE="This group cannot be reached. It will catch up by itself.",cE="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[lE,fE]=[5,2e3],zf=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Rn(e.cause)}`,this.isOut||=e.cause instanceof ne||e.cause instanceof
zt,this.isBroken||=["Rollback","Fork"].includes(da(e.cause)?.failure??""),mp(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>lE?setTimeout(t,fE):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof ne||We(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),ee("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${cE}.`:this.
isOut?aE:"";ee("outage").textContent!==e&&(ee("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&iE[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var ab=5,uE={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban",Unban:"the lifting of a ban",Revoke:"t\
he end of an invite"};function hE(r){return r.kind==="Create"?N("span","","the circle ",pe(r.name)):r.kind!=="Message"?uE[r.kind]??"a change":/^text\//i.test(r.content_type)?pe(new TextDecoder().decode(
r.body).slice(0,80)):"a message"}function wp(r){return[...r.slice(0,ab).flatMap((t,n)=>[n>0?", ":"",hE(t)]),r.length>ab?", and more. ":". "]}var qo=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.
assign(N("div","offer"),{id:"lost",hidden:!0});drawn="";get hasJoin(){return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().
filter(({addressed:c})=>c.entry.content.kind!=="Message"),t=e.map(({position:c,isCertain:l,addressed:f})=>`${f.stream} ${c} ${l}`).join();if(t===this.drawn)return;[this.drawn,this.root.hidden]=[t,e.length===
0];let n=wp(e.map(({addressed:c})=>c.entry.content)),s=Xe("link",()=>Kf(s,()=>this.each(e,c=>this.repeat(c))),"Send again"),o=Xe("link",()=>this.each(e,c=>this.group.dismiss(c)),"Dismiss"),a=[`The ser\
ver ${e.every(({isCertain:c})=>c)?"has":"may have"} lost ${nt(e.length,"commit")} of yours: `,...n];this.root.replaceChildren(N("p","",...a,s," ",o))}async repeat(e){await this.group.repeat(e).catch(t=>{
let n=t instanceof Ut?t.cause instanceof q:t instanceof q&&t.refusal==="NoAccess";if(n&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),We("it is too late to bring that circle b\
ack. Make a new one");if(!(n||t instanceof q||t instanceof yr))throw t;We(t)})}async each(e,t){let n=this.hasJoin;try{for(let s of e)await t(s)}finally{this.drawn="?",this.draw(),await this.keep(),n&&
!this.hasJoin&&location.reload()}}};var Vf=class{lines=new Map;show(e,...t){this.drop(e);let n=rs(...t);this.lines.set(e,n),ee("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function Xf(r){return r?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function Yf(r){return`The group has gone on from a copy. What was saved after ${new Date(r*1e3).toLocaleString()} may be lost.`}function cb({current:{copied:r,
server:e},tenures:t},n){let[s,o]=[n.server(e),t.at(-2)?.server===e];return r!==null?o?[]:["The group has gone on from a copy at ",s,"."]:o?["The group's server, ",s,", has a new key. The owner signed \
for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var dE=20,Jf=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=N("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await Ht(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,dE),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[N("li","offer",`and ${nt(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await Kf(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Xe("l\
ink",()=>s(a),a)),i=N("li","offer",N("span","",this.people.label(n)," offers you a place in ",pe(t)),...o);return i}};var Zf=class{constructor(e,t,n){this.user=e;this.group=t;this.screen=n;this.outbox=t.outbox,this.outbox.onChange(()=>this.draw());let s=(o,i)=>Xe("link",()=>Promise.all(this.failed().map(i)).catch(We),
o);this.summary.append(N("span",""),s("Send all again",({id:o,content:i})=>i&&this.outbox.retry(o)),s("Discard all",({id:o})=>this.outbox.discard(o))),ee("outbox").before(this.summary)}user;group;screen;rows=new Map;seen=new Set;isStarted=!1;outbox;summary=Object.
assign(N("p","offer"),{id:"unsent",hidden:!0});failed(){return this.outbox.items().filter(({failure:e,isNeedless:t})=>e&&!t)}start(){this.isStarted=!0,this.draw()}send(e,t){this.add(crypto.randomUUID(),
e,{kind:"Message",content_type:"text/plain",body:new TextEncoder().encode(t)})}retract({stream:e,position:t,entry:n}){let s=`retract ${e} ${t} `;if(!n||[...this.rows.keys()].some(i=>i.startsWith(s)))return;
let o={kind:"Retract",position:t,salt_hash:b.salt(n.salt)};this.add(s+crypto.randomUUID(),e,o)}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:n})=>n.author));for(let{
id:n,status:s,authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(n);this.draw()}add(e,t,n){pp(this.user,this.group,{id:e,stream:t,content:n}).catch(We),this.start(),ee("outbox").
lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.isStarted)return;let e=new Map(this.outbox.items().flatMap(a=>this.isListed(a)?[[a.id,a]]:[]));for(let[a,{shown:c,content:l}]of this.
rows){if(e.has(a))continue;c.remove(),this.rows.delete(a);let f=l?.kind==="Message"&&this.outbox.get(a);f&&this.screen.stream(f.stream)?.timeline.scrollToEnd()}let[t,n]=[this.failed().length,new Set(this.
group.lost().map(({addressed:a})=>a.stream))],s=[...e.values()].filter(a=>this.drawRow(a,n.has(a.stream)));this.summary.hidden=t<2,this.summary.firstElementChild?.replaceChildren(`${nt(t,"message")} m\
ay not be in the group.`);let o=s.findLast(({status:a})=>a==="Failed"||this.outbox.problem);o&&this.rows.get(o.id)?.shown.lastElementChild?.scrollIntoView({block:"nearest"});let i=a=>[...e.values()].some(
c=>c.status===a&&this.isReadable(c));this.screen.setAwaited(i("Sent")?"tail":i("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:n,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.
seen.has(t)&&!e.isNeedless:(this.seen.delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(n)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let n=this.screen.stream(e)?.timeline.
member.floor;return n!==void 0&&(t??n)>=n}drawRow(e,t){let n=this.rows.get(e.id)??this.addRow(e),[s,o,i]=this.describe(e,t);if(n.status===s+i)return!1;let a=(f,u)=>Xe("link",()=>u().catch(We),f),c=s===
"held"||s==="failed"&&e.content,l=N("small","",o,pe(n.streamName),i);return c&&l.append(a("Send again",()=>this.outbox.retry(e.id))),s!=="waiting"&&s!=="saved"&&l.append(a(c?"Discard":"Dismiss",()=>this.
outbox.discard(e.id))),[n.status,n.shown.className]=[s+i,s],n.shown.lastElementChild?.replaceWith(l),!0}addRow({id:e,stream:t,content:n}){let s=this.screen.stream(t),o=n?.kind==="Retract"?["Retract: ",
pe(s?.timeline.textAt(n.position)?.slice(0,80)??`#${n.position}`)]:[pe(n?.kind==="Message"?new TextDecoder().decode(n.body):"")],i=N("li","",N("p","unsent",...o),N("small","")),a={shown:i,content:n,streamName:s?.
name??"a circle that you are no longer in",status:""};return this.rows.set(e,a),ee("outbox").append(i),a}describe(e,t){let[{status:n,failure:s},{problem:o}]=[e,this.outbox],i=s==="SlowMode"&&this.screen.
stream(e.stream)?.slowS;return i?["failed","To ",`: Slow mode is on, so wait ${nt(i,"second")} after your last post.`]:s?["failed","To ",`: ${pE(s,e.content!==null,t)}`]:n==="Waiting"?o?["held","To ",
`: ${sb(o)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function pE(r,e,t){return r==="Unknown"&&(t||!e)?
"The server has lost this, as far as this page can tell.":r==="Unknown"?"It may have been saved before you were removed.":r==="OverQuota"?"It is longer than you may write in this group for now.":r==="\
Lost"&&e?"The server has lost this. Send it again, unless it was retracted or removed since.":r==="Lost"?"The server has lost a message of yours, which this browser no longer has.":Rn(r==="NotMember"?
new yr:new q(r))}var mE=500,Qf=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=N("span","who",pe(this.nameOf(e))," ",Mn(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return If(e,this.
nameOf(e))}keyTag(e,t,n){let s=N("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():e.some(({entry:t})=>t?.content.kind==="Purge")&&(this.former.size>0&&this.current.clear(),this.wantShown())}refresh(){this.current.clear(),this.
wantShown()}wantShown(){for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.
get(e)??n.number;this.former.delete(e),this.names.set(e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(
e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await Bf();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await Ht(()=>this.group.members(this.
group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();let n=e.filter(o=>!t.has(o)),s=n.length>0?await Ht(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");
this.isDrawn=!1,this.draw()}catch(t){t instanceof q||We(t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:mE});for(let{
author:n,content:s}of t.flatMap(({entry:o})=>o??[]))s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){
if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):Zd(this.nameOf(t));e.classList.toggle("forme\
r",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return Lf(t)?Ar(t):
"someone"}};var gE=1e3,lb=40,fb={Owner:0,Moderator:1,Member:2},eu=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await Ht(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof q||We(t)}this.isListing=!1}}follow(e){e.members<=lb&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>N(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":N("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,N("li",
"more",`and ${nt(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>fb[e]-fb[t]).slice(0,lb)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=gE)break;return e}};var wE=300,yE=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),xE=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),bE=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function yp({
header:r}){return bE.format(r.time*1e3)}function ga(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=N("span","stamp",yE.format(o),N("span","",` \xB7 #${e}`));return i.title=`${xE.format(o)}
Commit ${t}
Tenure ${n.tenure}`,N("li",r,...s,i)}function xp(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return ga("withheld",r,N("p","",N("strong","","Withheld."),t))}function bp(r,e){
if(!r.entry)return xp(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return ga("event",r,N("p","",o.server(n.server)," t\
ook a new key for this group"));let f=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return ga("seal",r,N("p","",N("strong","","Handoff."),...f))}if(n.kind!=="\
Message")return ga("event",r,N("p","",...vE(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?N("p","text",Ar(new TextDecoder().decode(n.body))):N("p","opaque",`${nt(n.body.length,"byte")} of `,
pe(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),l=ga("message",r,s.avatar(t),N("div","author",s.label(t),c),i);if(t===e.me){
let f=Xe("link retract",()=>e.retract(r),"Retract");l.append(f),l.tabIndex=-1}return l}function hb(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return r.
entry?.author===e?.author&&n&&t.time-r.header.time<wE}function vE(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",pe(r.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":case"CertifyAtHome":
return[t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Channel":return r.value.kind==="Archive"?[e,r.value.is_archived?" archived a channel":" reopened a chann\
el"]:[e,r.value.kind==="Create"?" created the channel ":" renamed a channel to ",pe(r.value.name)];case"BeginChannel":return["This channel began"];case"Upgrade":return["The server moved this stream to\
 a newer format"];case"Close":return["The last member went, and the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," bann\
ed ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",t.label(r.user)];case"SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their n\
ame"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed their profile"];case"Set":return[e,...SE(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[
e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"R\
etract":return[e,` retracted #${r.position}`];case"Purge":return[e,` purged ${ub(r.ranges)}`];case"Missing":return[`The copy lacked the texts of ${ub(r.ranges)}`];case"PassOwnership":return[t.label(r.
user)," is now the owner"];case"Removal":return[t.label(r.user)," is no longer in the group"];case"Expire":return[`Messages before #${r.before} expired`];case"Rehome":return[t.label(r.user)," changed \
their home"];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went on from a copy. Anything from #${r.first_lost} until here is lost.`];case"\
Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was dismissed"];case"HandoffAborted":return["A handoff to ",n.server(r.server),
" was given up. That server may have read a copy."]}}function ub(r){return r.map(({start:e,end:t})=>t>e+1n?`#${e} to #${t-1n}`:`#${e}`).join(", ")}function kE({kind:r,value:e}){let t=e?"only moderator\
s":"every member";switch(r){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${nt(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} mak\
e circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Locked":return e?" locked\
 the group down":" lifted the lockdown";case"Closed":return e?" closed the group":" opened the group again"}}function SE(r){switch(r.kind){case"Name":return r.value?[" renamed this to ",pe(r.value)]:[
" changed the name"];case"Topic":return r.value?[" set the topic: ",pe(r.value)]:[" changed the topic"];case"History":return[r.value==="Full"?" opened history from here on to newcomers":" closed histo\
ry to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${nt(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?"every member":"only moderato\
rs"} set application keys`];case"Rule":return[kE(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",pe(r.name)]}}var db=1e3,vp=50,EE=80;function pb({entry:r}){let e=r?.content.kind;return(e==="Set"||e==="Create"||e==="Channel")&&r?.annex.covers.some(t=>t?.kind==="Salt")===!0}function OE({entry:r},e){let t=r?.content;
return t?.kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:n,end:s})=>n<=e&&e<s)}var tu=class{constructor(e,t,n,s,o){this.member=e;this.context=t;this.readBefore=n;this.readAt=
s;this.onRead=o;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;readAt;onRead;top=N(
"div","top");list=N("ol","");root=N("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){return this.root.scrollHeight-this.root.
scrollTop-this.root.clientHeight<EE}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);e&&!this.root.
hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:n,shown:s})=>n.position===e&&s.className==="message");return(t&&xf(t.commit)?.text)??null}jumpTo(e){let[t,
n]=[e[0],e.at(-1)];if(!(!t||!n||e.length<vp||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,n.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<db;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let n=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>n(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){let n=e.filter(({position:a})=>a>=
this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(n);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=n.filter(({header:a})=>a.class==="Purge");if(this.withhold(
i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-db)))a.remove();this.divide(0,1),this.divide(Math.max(this.rows.length-
o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let n=c=>e.has(c),s=e.position(t);s<this.end&&(this.end=s),this.end=e.keptBefore(this.
end);for(let{commit:c,shown:l}of this.rows)n(c.position)||l.remove();this.rows=this.rows.filter(({commit:c})=>n(c.position));let o=this.rows.splice(0,this.rows.findLastIndex(({purge:c})=>c!==null&&!n(
c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.end;this.purgesWhileLoading=null,this.drawTop(),i&&a>
this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:bp(t,this.context),purge:t.purge}))}divide(e,t){
this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],yp(n)],c=!i||yp(i.commit)!==a;s.querySelector(".day")?.remove();let l=n.position===this.firstNew,f=[l&&"New",c&&a].filter(
Boolean).join(" \xB7 ");f&&s.prepend(N("div",l?"day new":"day",f));let u=!c&&!l&&[i.shown,s].every(({className:h})=>h==="message");s.toggleAttribute("data-continues",u&&hb(i.commit,n))})}withhold(e){if(e.
length!==0)for(let[t,n]of this.rows.entries()){let s=pb(n.commit)&&e.find(a=>OE(a,n.commit.position));s&&this.reread(n,s.position).catch(We);let o=n.shown.className==="message"&&e.find(a=>Sl(a,n.commit));
if(!o)continue;let i=xp(n.commit,o.position);n.shown.replaceWith(i),[n.shown,n.purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let n=await Ht(()=>this.readAt(e.commit.position)),s=this.rows.
indexOf(e);if(s<0||n?.id!==e.commit.id||pb(n))return;let o=bp(n,this.context);e.shown.replaceWith(o),this.rows[s]={commit:n,shown:o,purge:n.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.
purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>We(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=
n,t>e){let i=Xe("older",()=>this.loadOlder(t),`Load older (${nt(he(t)-he(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=he(e),o=s===
0n?"This is the start of the stream.":`The ${nt(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(N("p","floor",N("strong","",`Your floor is #${e}.`),` ${o}`))}};var mb=20,AE=6e4,Ko=class r{constructor(e,t,n,s){this.client=e;this.homeUrl=t;this.list=n;this.shown=s;r.current?.closed.abort(),r.current?.inbox?.close(),r.current=this,n.replaceChildren();for(let o of os())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;askNow=()=>{};addLink({id:e,name:t},...n){let s=N("a","",N(
"span","unseen","Return to "),pe(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(N("li","",s,...n))}async lookBack(e){let t=await Qr.open(this.client,e.id);if((await t.group.snapshot()).
streams.length===0)return;await t.setEnd(null);let n=t.group.lost().length>0;this.addLink(e,` You are a member again.${n?" The server has lost commits of yours.":""}`)}async start(){let e=os().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,mb))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>Qr.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
mb:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),!o.aborted&&(this.restart(),this.keepAsking(
s))}async keepAsking(e){for(;!this.closed.signal.aborted;){let t=new Promise(n=>{this.askNow=n});for(let n of e)this.closed.signal.aborted||this.inbox&&this.groups.includes(n)||(await n.snapshot().catch(
()=>{}),this.drawLoss(n));await Promise.race([t,new Promise(n=>setTimeout(n,AE))])}}drawLoss(e){let t=this.links.get(e.id);t&&!t.nextSibling&&(e.chain?.current.loss??0)!==Pf(e)&&t.after(N("small","los\
s"," has gone on from a copy"))}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:n,nextHopProtocol:s})=>n.startsWith(this.
homeUrl)&&s==="http/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.
client.inbox(this.groups);let[e,t]=[new Map,new Map];for await(let{group:n,stream:s,count:o}of this.inbox??[]){let i=(t.get(n)??0)-(e.get(s)??0)+(o??0);t.set(n,i),e.set(s,o??0);let[a,c]=[this.links.get(
n),this.groups.find(({id:l})=>l===n)];c&&this.drawLoss(c),a?_f(a,i):this.shown?.setUnread(s,o??0)}}};var ME=100,ru=class{constructor(e,t,n,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];[this.group,this.toldLoss]=[o,Pf(o)],this.people=new Qf(o,c=>this.notices.show(c,this.people.label(
c)," has replaced their key.")),this.actions=new $f(o,c=>this.select(c)),this.channels=new Wf(o,c=>this.select(c),()=>{for(let c of this.streams.keys())this.draw(c);this.drawActions()}),this.selected=
o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.composer=new Gf(i,o.id,(c,l)=>this.send(c,l)),this.liveness=new zf(
s,()=>n.register(t)),this.pending=new Zf(i,o,{stream:c=>{let l=this.streams.get(c);return l&&{name:this.nameOf(l),timeline:l.timeline,slowS:l.state.settings.rules.slow_s}},setAwaited:c=>this.liveness.
setAwaited(c)});let a=(c,l)=>{this.counts.set(c,l),this.draw(c)};this.unread=new Ko(t,n.home.web,ee("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new Vf;group;context;actions;channels;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;toldLoss;async follow(e){
ee("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let n=new Jf(this.group,this.people),s=new qo(this.group,()=>this.kept.save());ee("notice").after(n.root,s.root),this.group.outbox.onChange(()=>s.
draw()),this.liveness.watch(e),await this.unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.
showUnread()});try{for await(let o of e)this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),n.handle(o),o.kind==="Snapshot"&&s.draw(),this.kept.name=this.streams.get(this.
group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await Bf()}finally{this.liveness.end()}if(this.composer.close(),n.root.remove(),s.draw(),s.hasJoin&&!this.isBanned)return this.notices.
show(this.group.id,"You are no longer a member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been\
 banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot),this.
tellLoss();for(let s of e.snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed\
 you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream),re(this.selected)&&e.stream===n.id&&this.draw(this.selected);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=
!0,this.showUnread(),this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":{t.showChain(e.chain,
n);let s=cb(e.chain,t);s.length>0&&this.notices.show("handoff",...s);break}}}tellLoss(){let[e,t]=[Xf(this.group.chain),this.group.chain?.current.loss??0];t!==this.toldLoss&&(this.toldLoss=t,e!==null&&
this.notices.show("handoff",Yf(e)),hp(this.group),this.unread.askNow())}open({state:e,member:t,numbering:n}){let s=e.head.stream,o=this.streams.get(s),i=o?.numbering.parting(n)??null;if(s===this.group.
id&&(this.people.holdTo(e.edits),i!==null&&this.people.refresh(),this.people.setRow(this.context.me,t),this.channels.follow(e)),o?.timeline.member.joined===t.joined){this.setState(o,e),i!==null&&o.timeline.
keepOnly(n,i),this.streams.set(s,{...o,numbering:n});return}o?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&Cn();let a=async h=>{let{page:d}=await this.group.read(s,{kind:"MessagesBe\
fore",start:0n,end:h,count:ME});return this.noteVerified(d),d.filter((p,m)=>m===0||!p.isSkippable)},c=async h=>(await this.group.read(s,{kind:"From",start:h,count:1})).page[0],l=new tu(t,this.context,
a,c,h=>this.markRead(h));l.root.hidden=s!==this.selected,ee("timelines").append(l.root);let f=new eu(this.group,s,this.people,()=>this.drawMembers()),u=o?.button??this.addButton(s);this.streams.set(s,
{timeline:l,roster:f,button:u,numbering:n,state:e}),s===this.selected&&this.loadMembers(),this.drawMembers()}addButton(e){if(re(e))return this.channels.buttonOf(e);let t=new jo(e===this.group.id?"wide":
"circle",()=>this.select(e));return ee("streams").append(t.root),t}nameOf({state:e}){return this.channels.rows.get(e.head.stream)?.name??e.settings.name}membersOf(e){return this.streams.get(re(e)?this.
group.id:e)}loadMembers(){let e=this.membersOf(this.selected);e?.roster.load(e.state)}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),this.streams.delete(e),re(e)?this.channels.draw():
(t.button.root.remove(),this.notices.show(e,"You are no longer in ",pe(t.state.settings.name),".")),this.drawMembers())}setState(e,t){let n=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.
rules;e.state=t,s&&this.drawActions(),n&&e===this.membersOf(this.selected)&&this.drawMembers(),t.head.stream===this.group.id&&this.channels.follow(t),(t.head.stream===this.group.id||e===this.membersOf(
this.selected))&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,
t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(
i,n),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.streams.get(this.selected);
t&&(document.title=`${e?"\u25CF ":""}${Ar(this.nameOf(t))} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.find(({stream:n})=>this.selected.startsWith(
n))?.next??0n;re(this.selected)&&t===0n?e?.scrollToEnd():e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.
markRead(e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${nt(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,
this.kept.setOpen(e),re(e)&&this.group.followChannel(e),this.channels.draw(),this.liveness.isFollowing&&Cn(),this.composer.show(e);for(let[t,{timeline:n}]of this.streams)n.root.hidden=t!==e;this.showUnread(),
this.loadMembers(),this.drawMembers();for(let t of this.streams.keys())this.draw(t)}drawMembers(){let e=this.membersOf(this.selected);ee("members").replaceChildren(...e?.roster.rows(e.state.members)??
[]),this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let n=this.streams.get(t);return n&&{id:t,settings:n.state.settings,role:this.membersOf(t)?.roster.roleOf(this.context.me)??n.timeline.
member.role,channel:this.channels.rows.get(t)}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:n}=t,o=e===this.selected&&this.lastRead?.stream===
e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(this.nameOf(t),o,e===this.selected),e===this.selected){let[i,{topic:a}]=[this.nameOf(t),n.settings],c=this.channels.rows.get(e)?.is_archived?
"Archived channel":"Channel",l=e===this.group.id?"Group":re(e)?c:"Circle";this.drawTitle(),ee("title").replaceChildren(pe(i)),ee("topic").replaceChildren(...a?[pe(a)]:[]),ee("subtitle").replaceChildren(
`${l} of ${nt((this.membersOf(e)??t).state.members,"member")}`,...a?[" \xB7 ",pe(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new q("NoAccess");this.liveness.checkHistory(),this.pending.send(e,t)}};function gb(r){return Object.assign(N("input",""),{type:"checkbox",checked:r})}var RE={replaced:"Your key is replaced, and your invites have ended. Restore each device that you still have.",partial:"Y\
our home may not list all your groups. Open any that is missing by an invite."},nu=class{constructor(e){this.account=e;ee("restore").addEventListener("click",()=>this.restore()),addEventListener("stor\
age",({key:t})=>t===ns&&this.remind()),this.remind(),this.news&&Do({news:void 0})}account;news=cr().news;get host(){return new URL(this.account.home.web).host}remind(){let{unfinished:e}=cr();ee("key-n\
ews").replaceChildren(...this.told()),ee("reminder").replaceChildren(...this.told(),...e?[this.warning(e)]:this.reminder())}told(){let e=()=>{this.news=void 0,this.remind()};return this.news?[rs(RE[this.
news]," ",Xe("link",e,"OK"))]:[]}warning({groups:e,isInDoubt:t}){let n=e.flatMap(({name:o})=>["Your earlier key may still work in ",pe(o),". "]);return rs(...n,t?"Your home could not show that it list\
s all your groups. Your earlier key still works in any that this page lacks, so open those by an invite. ":"",Xe("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[lr().certificate!==
null,qf()!==void 0],n=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Xe("link",()=>this.open(),e?
"Save your recovery phrase":"Add a recovery phrase");return e&&!t?[]:[rs(n," ",s)]}open(){let e=qf();e?this.showWords(e):lr().certificate?this.replace():this.add()}add(){Kt("Add a recovery phrase",["T\
welve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){
let t=N("ol","",...e.split(" ").map(s=>N("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;Kt("Your recovery phrase",[n,t],"I have \
written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Xe("link",()=>this.open(),"Show the words again")];this.show("Check your c\
opy",t,"Check",async n=>{await this.account.confirmSaved(n)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Xe("l\
ink",()=>this.restore(),"Replaced it on another device? Restore this one"),[{unfinished:n,gone:s=[]},o]=[cr(),gb(!1)],i=n?.isInDoubt?[Jt("This page lists all my groups",o)]:[],a=[...n?.groups??[],...s].
map(f=>({...f,box:gb(s.includes(f))})),c=a.map(({name:f,box:u})=>N("label","",N("span","",pe(f)," is gone for good"),u)),l=()=>a.filter(({box:f})=>f.checked).map(({id:f})=>f);this.show("Replace your k\
ey",[e,t,...i,...c],"Replace my key",f=>this.account.replaceKey(f,o.checked,l()).finally(()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase bri\
ngs back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){let o={rows:3,required:!0,spellcheck:!1,
autocomplete:"off",autocapitalize:"off"},i=Object.assign(N("textarea",""),o);Kt(e,[...t,Jt("Recovery phrase",i)],n,()=>s(i.value).finally(()=>this.remind()))}};function kp(r,e,t){let[n,s]=[lr().public,Fo()||"You"],o=N("strong","",pe(s));o.dataset.key=n;let i=N("small","",Mn(n)," on ",pe(r.name));ee("me").replaceChildren(If(n,s),N("span","",o,i)),ee("me").hidden=
!1,ee("me").onclick=()=>{if(!t)return e.open();let a=ts(Object.assign(N("input",""),{value:o.textContent})),c=[Jt("Your name in this group",a),Xe("link",()=>e.open(),"Your key")];Kt("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),ma(a.value.trim()),o.replaceChildren(pe(a.value.trim()))})}}var wb={mode:"Messages",screen:vp,newestFirst:!0},en=new Nf;async function CE(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new ne([]);return{...e,web:e.web??new URL(".",location.href).href}}async function xb(r,e,t,n){let s=r.client(Fo()),
o=await Qr.open(s,t,n),{group:i}=o;i.clearCursors(),en.set("invite","passed",Mn(t),n?" from your invite":" from your last visit");let a=async()=>(en.set("chain","running","Asking your home"),await r.registerUnlessSilent(
s).catch(async l=>{if(!gp(l)||!await LE(r,s))throw l}),en.set("snapshot","running",n?"Joining":"Resuming"),(n?i.join(n,wb):i.resume(wb)).finally(()=>i.chain&&en.showChain(i.chain,i)));try{let c=await Ht(
a,l=>We(l instanceof zt?l:"this group cannot be reached. The page keeps trying",...TE(i)));Cn(),Zx(),o.name=c.snapshot.streams[0]?.state.settings.name,Fo()||ma(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),ee("welcome").hidden=!0,kp(r.home,e,i),await new ru(o,s,r,en).follow(c)}catch(c){if(r.isReplacing)return;if(c instanceof
Ve&&await o.save(),n||!(c instanceof q&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new q("Banned");let[l,f]=[new qo(i,()=>o.save()),Xf(i.chain)];throw l.hasJoin&&f?new su(l,f):(await o.
setEnd("out"),c)}}var su=class extends q{constructor(t,n){super("NoAccess");this.lost=t;this.copied=n}lost;copied;show(){this.lost.draw(),We("you are not a member here",` ${Yf(this.copied)}`),ee("grou\
ps").before(this.lost.root)}};function TE({outbox:r}){let e=r.items().flatMap(({status:t,content:n})=>t==="Waiting"&&n?[n]:[]);return e.length>0?[" Waiting to be sent: ",...wp(e)]:[]}function LE(r,e){
let t=Object.assign(N("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),n=N("div","",pe(r.home.name)," takes new users only with a token from its operator.");return Kt("\
You need a token",[n,Jt("Registration token",t)],"Register",()=>r.register(e,t.value.trim()))}function bb(r){en.failRunning(),ee("hall").hidden||en.set("tail","failed","Stopped"),We(r)}function yb(r,e,t){
let n=ee("invite"),s=ts(ee("name")),o=ee("join-button");ee("welcome").hidden=!1,s.value=Fo();let i=os().filter(({end:l})=>!l);new Ko(r.client(),r.home.web,ee("groups")).start(),i.length>0&&(ee("greeti\
ng").textContent="Welcome back"),ee("join").addEventListener("submit",async l=>{l.preventDefault(),Cn(),o.disabled=!0;try{let f=$n(n.value);ma(s.value.trim()),await xb(r,e,f.group,f)}catch(f){ee("invi\
te-field").hidden=!1,bb(f)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:l})=>l===IE(n.value)),ee("name-field").hidden=s.disabled};if(n.addEventListener("input",a),!t)return;if(/^[0-9a-f]{64}$/.test(
t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");en.set("invite","running");let c=$n(t);en.set("invite","passed",Mn(c.group)," from your invi\
te"),n.value=t,a(),ee("invite-field").hidden=!0,ee("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function IE(r){try{return $n(r).group}catch{
return null}}function _E(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function BE(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:n})=>We(n)),Hx(),await zx(),await eb(),rb();let r=new jf(await Ht(CE,()=>We(
"this site cannot be reached. The page keeps trying")));Cn();let[e,t]=[new nu(r),_E()];if(kp(r.home,e),!ss(t))return yb(r,e,t);try{await xb(r,e,t,null)}catch(n){if(!(n instanceof q&&ee("hall").hidden))
throw n;en.set("snapshot","waiting","Refused"),n instanceof su?n.show():We(n),yb(r,e,"")}}BE().catch(bb);
/*! Bundled license information:

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
