var Zd=r=>r/2**32|0,Jd=r=>r>>>0;function Cf(r,e,t,n){let s=Zd(t),o=Jd(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function Zs(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Js=r=>r?`"${r}" `:"";function or(r,e=""){if(typeof r!="number")throw new TypeError(Js(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Js(e)+"expected integer >= 0, got "+r);return r}function Nf(r,e=""){if(typeof r!="boolean")throw new TypeError(Js(e)+"expected boolean, got type="+typeof r);return r}function _t(r,e,t=""){if(Zs(r)&&(e===void 0||r.length===e))return r;e!==void 0&&or(
e,"length");let n=Zs(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Js(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Ea(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Uf(r,e){_t(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Qs(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function Sa(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var Pf=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",Qd=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function Fe(r){if(_t(r),Pf)return r.toHex();
let e=[],t="";for(let n of r)e.push(Qd[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Hf(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function Ie(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(Pf)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Hf(r.charCodeAt(o)),a=Hf(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function St(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];_t(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function Aa(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function ep(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function Oa(r,e){return ep((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function bn(r=32){or(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var Ma=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var ts=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){or(e,"blockLen"),or(t,"outputLen"),or(n,"padOffset"),Nf(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Sa(this.buffer)}update(e){Ea(this),_t(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=Sa(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Ea(this),Uf(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Cf(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Ta(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Ra=Ta(new Uint32Array(8),Math.sqrt,-1516613119);var _a=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Df=Ta(new Int32Array(64),Math.cbrt,-366505483),eo=new Int32Array(new ArrayBuffer(64)),Ba=!1;function qf(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var tp=new Int32Array(8);function $f(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let b=e[d+1&15],y=e[d+14&15];m=(m+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+Df[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let b=e[g+1&15],y=e[g+14&15];p=(p+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+Df[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function rp(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),$f(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)qf(i,a,o[a>>>2]);return i}function np(r,e,t,n){let s=!Ba,o=s?eo:new Int32Array(16),i=s?tp:new Int32Array(8);s&&(Ba=!0);try{return rp(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Ba=!1)}}function sp(r,e){let t=r.outputLen;return Aa(r,119,(n,s)=>np(n,s,e,t))}var Ia=class extends ts{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)eo[n]=e.getInt32(t,!1);$f(this.S,eo)}roundClean(){for(let e=0;e<16;e++)eo[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Ca=class extends Ia{constructor(){super(
32,Ra)}};var Ff=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),to=new Uint32Array(16),ro=new Uint32Array(16),op=new Int32Array(16),La=!1;function Kf(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,m=r[11]|0,g=r[12]|0,p=r[13]|0,b=r[14]|0,y=r[15]|0;for(let k=0;k<80;k++){let v=k&15;if(k>=16){let S=e[v+1&15],R=t[v+1&
15],N=e[v+14&15],G=t[v+14&15],Q=S>>>1^R<<31^S>>>8^R<<24^S>>>7,re=S<<31^R>>>1^S<<24^R>>>8^S<<25^R>>>7,te=N>>>19^G<<13^N<<3^G>>>29^N>>>6,be=N<<13^G>>>19^N>>>29^G<<3^N<<26^G>>>6,Be=t[v+9&15]+t[v]+(re>>>0)+
(be>>>0);e[v]=e[v+9&15]+e[v]+Q+te+(Be/2**32|0),t[v]=Be}let O=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,_=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,X=(y>>>0)+Ff[2*k+1]+t[v]+((p^h&(m^p))>>>0)+(_>>>0),V=b+Ff[2*k]+
e[v]+(g^u&(d^g))+O,K=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,H=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,Z=n&o^a&(n^o),Y=s&i^c&(s^i);b=g,y=p,g=d,p=m,d=u,m=h;let z=(l>>>0)+X;u=f+V+(z/2**32|0)|0,h=z|0,f=a,l=c,a=o,
c=i,o=n,i=s;let $=X+(H>>>0)+(Y>>>0);n=V+K+Z+($/2**32|0)|0,s=$|0}let x=(r[1]>>>0)+(s>>>0);r[0]+=n+(x/2**32|0),r[1]=x,x=(r[3]>>>0)+(i>>>0),r[2]+=o+(x/2**32|0),r[3]=x,x=(r[5]>>>0)+(c>>>0),r[4]+=a+(x/2**32|
0),r[5]=x,x=(r[7]>>>0)+(l>>>0),r[6]+=f+(x/2**32|0),r[7]=x,x=(r[9]>>>0)+(h>>>0),r[8]+=u+(x/2**32|0),r[9]=x,x=(r[11]>>>0)+(m>>>0),r[10]+=d+(x/2**32|0),r[11]=x,x=(r[13]>>>0)+(p>>>0),r[12]+=g+(x/2**32|0),
r[13]=x,x=(r[15]>>>0)+(y>>>0),r[14]+=b+(x/2**32|0),r[15]=x}function jf(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-8*s;return n}
function ip(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=jf(r,e,f+l*8),i[l]=jf(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),Kf(s,o,i)}let c=new Uint8Array(n);for(let f=0;f<
n;f+=4)qf(c,f,s[f>>>2]);return c}function ap(r,e,t,n){let s=!La,o=s?op:new Int32Array(16),i=s?to:new Uint32Array(16),a=s?ro:new Uint32Array(16);s&&(La=!0);try{return ip(r,e,t,n,o,i,a)}finally{Qs(o,i,a),
s&&(La=!1)}}function cp(r,e){let t=r.outputLen;return Aa(r,239,(n,s)=>ap(n,s,e,t))}var Ha=class extends ts{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)to[n]=e.getUint32(t),ro[n]=e.getUint32(t+4);Kf(this.S,to,ro)}roundClean(){Qs(to,ro)}destroy(){
this.destroyed=!0,Qs(this.buffer,this.S)}},Na=class extends Ha{constructor(){super(64,_a)}};var no=sp(Oa(()=>new Ca,Ma(1)),Ra);var Ua=cp(Oa(()=>new Na,Ma(3)),_a);var _e=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function w(r,e){if(!r)throw new _e(e)}var so=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),zf=Float64Array.from({length:128},(r,e)=>so.includes(e)?so.indexOf(e):Number.NaN),fp=54e4,Bt=class{bytes;offset=0;items=0;constructor(e){this.bytes=
e}count(e){let t=this.length(e);return this.items+=t,w(this.items<=fp+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return w(e<=this.left,"Malformed"),this.
offset+=e,this.offset-e}take(e){return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(so[s>>4],so[s&15])}return String.
fromCharCode(...t)}number(e){let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**
n,s<128)return w((s>0||n===0)&&t<=e&&t<=this.left,"Malformed"),t}throw new _e("Malformed")}},rs=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*
(this.size+e));t.set(this.buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){for(let t=this.grow(e.length/2),n=0;n<e.length;t++,n+=2){let s=16*
zf[e.charCodeAt(n)]+zf[e.charCodeAt(n+1)];if(Number.isNaN(s))throw new RangeError("expected lower-case hexadecimal digits");this.buffer[t]=s}}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(
`${t} does not fit in ${e} bytes`);for(let n=this.grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){
return this.buffer.subarray(0,this.size)}};function de(r,e){let t=new rs;return r.write(t,e),t.finish()}function tt(r,e){let t=new Bt(e),n=r.read(t);return w(t.left===0,"Malformed"),n}function Vf(r,e){let t=new Bt(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);w(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function Wf(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var ot=Wf(1),I=Wf(4),U={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function gt(...r){
return{read(e){let t=r[e.number(1)];return w(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Ke=gt(
!1,!0),rt={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},lp=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),up=new TextEncoder;function vr(r){return up.encode(r)}
var Te={read(r){try{return lp.decode(r.take(r.length()))}catch{throw new _e("Malformed")}},write:(r,e)=>rt.write(r,vr(e))};function vn(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function P(r){return{read:e=>Ke.read(e)?r.read(e):null,write(e,t){Ke.write(e,t!==null),t!==null&&r.write(e,t)}}}function B(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function pe(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function Gf(r,e){let t=B(pe(Te,r),e),n=([s])=>Fe(de(Te,s));return{read(s){let o=t.read(s),i=o.map(n);return w(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function T(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function oo(r,e){return{read:t=>({...r.read(t),...e.read(t)}),write(t,n){r.write(t,n),e.write(t,n)}}}function io(r,e){let[t,n]=[gt(0,1,2),P(r)];return{read(s){let o=t.
read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function ao(r,e,t){return{read:n=>e(r.read(n)),
write:(n,s)=>r.write(n,t(s))}}var Pt={value:gt()};function ge(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:T(s)})),t=gt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,...o.read(
n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var kn=3,kr=1,Xf=2,it=3,Er=1,ns=4,E=vn(32),C=vn(32),qe=vn(64),Ge=vn(16),at="00".repeat(32);function le(r){return T({value:r,signature:qe})}var Pa=gt("Member","Moderator","Owner"),Da=gt("SinceJoin","Fu\
ll"),fo=T({name:Te,home:P(C)}),Fa=ge({Salt:{value:Ge},Hash:{value:E}}),co=T({position:U,cover:Fa}),ja=vn(16),hp=ge({Homeless:{},Home:{home:C},Demoted:{home:P(C),demoted:U},Named:{home:P(C),demoted:P(U),
naming:co},Keyed:{home:P(C),demoted:P(U),naming:P(co),recovery:ja,number:I}}),zr=ao(T({role:Pa,joined:U,joined_at:I,floor:U,name:Te,end:hp}),({name:r,end:e,...t})=>{let{home:n,demoted:s,naming:o}={home:null,
demoted:null,naming:null,...e},i=e.kind==="Keyed"?{recovery:e.recovery,number:e.number}:{recovery:null,number:0};return{...t,profile:{name:r,home:n},demoted:s,naming:o,keys:i}},({profile:{name:r,home:e},
demoted:t,naming:n,keys:{recovery:s,number:o},...i})=>s?{...i,name:r,end:{kind:"Keyed",home:e,demoted:t,naming:n,recovery:s,number:o}}:{...i,name:r,end:n?{kind:"Named",home:e,demoted:t,naming:n}:t===null?
e===null?{kind:"Homeless"}:{kind:"Home",home:e}:{kind:"Demoted",home:e,demoted:t}}),Yf=T({expires:I,uses:P(I)}),dp=T({maker:C,position:U,use:ge({Link:{},Offer:{},Gated:{gate:T({is_paused:Ke,per_minute:P(
I)})}})}),lo=ao(T({expires:I,end:io(I,dp)}),({expires:r,end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.
gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,
t?{...t,use:o}:void 0]}}),qa=T({user:C,time:I}),pp=T({read_only:Ke,slow_s:I,no_circles:Ke,guarded:Ke,heir:P(C),closed:Ke}),$a={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},ss=ao(
T({name:Te,topic:Te,full_since:P(U),retention_s:P(I),keys_open:Ke,keys:Gf(rt,128),end:io(U,io(qa,T({losses:B(U,1024),namings:pe(P(co),P(co)),rules:pp})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===
void 0?kr:e[1]===void 0?Xf:it,closed:e?.[0]??null,losses:e?.[1]?.losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??$a}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{
let a=[t,e>Xf?{losses:n,namings:s,rules:o}:void 0];return{...i,end:[r,e>kr?a:void 0]}}),Sr=T({settings:E,roster:E,members:U,bans:E,invites:E}),os=ge({Settings:{value:E},Roster:{root:E,members:U},Bans:{
value:E},Invites:{value:E}});function is(r){return ge({Empty:{},Leaf:{key:C,value:r},Branch:{},Pruned:{value:E}})}var En=T({version:ot,owner:C,server:C,salt:Ge}),Sn=T({version:ot,group:E,previous:E,tenure:I,server:C}),uo=T({order:le(Sn),key:C}),An=T({version:ot,group:E,previous:E,owner:C}),Ka=T({version:ot,group:E,
after:E,server:C,overrules:P(E)}),za=T({version:ot,group:E,previous:E,tenure:I,server:C,key:C,number:I,copied:I,order:P(le(Ka)),entrustment:P(qe)}),mp=ge({StandingOrder:{value:Ke},Standby:{value:P(C)},
OwnerKey:{value:C}}),Vr=T({version:ot,group:E,previous:E,change:mp}),Kt=ge({Genesis:{charter:le(En),key:C,signature:qe},Handoff:{succession:le(uo),release:qe},Owner:{change:le(An),witness:qe},Loss:{value:za,
signature:qe},Amendment:{amendment:le(Vr),consent:P(qe),witness:qe}}),Qe=T({server:C,addresses:B(Te,8)}),ho=T({hint:Qe,serial:U,name:Te,web:P(Te)}),Zf=ge({Card:{value:le(ho)},Hint:{value:Qe}}),zt=T({skipped:I,
records:B(Kt),card:P(le(ho))});var Dt=T({recovery:C,appointment:qe,number:I,key:C,signature:qe}),Jf=ge({First:{},Appointing:{value:ja},Certified:{value:Dt}}),Va=ge({First:{value:E},Group:{id:E,hints:B(Qe)},Handle:{value:Te}}),Wa=T(
{number:P(I),bytes:rt}),Ga=T({user:C,certificate:Dt,notes:B(Wa),groups:B(E)}),po=T({home:C,vault:Ga}),mo=T({home:C,recovery:C}),go=T({user:C,home:C,handle:Te});var gp=ge({ReadOnly:{value:Ke},SlowS:{value:I},NoCircles:{value:Ke},Guarded:{value:Ke},Heir:{value:P(C)},Closed:{value:Ke}}),wp=ge({Name:{value:Te},Topic:{value:Te},History:{value:Da},RetentionS:{value:P(
I)},KeysOpen:{value:Ke},Key:{name:Te,value:P(rt)},Rule:{value:gp}}),wo=ge({Message:{content_type:Te,body:rt},Create:{name:Te,history:Da,profile:fo},Join:{invite:C,proof:qe,profile:fo},Add:{user:C},Leave:{},
Kick:{user:C},Ban:{user:C},Unban:{user:C},SetRole:{user:C,role:Pa},SetProfile:{value:fo},Set:{value:wp},Invite:{key:C,terms:Yf},Revoke:{key:C},Retract:{position:U,salt_hash:E},Purge:{ranges:B(T({start:U,
end:U}))},PassOwnership:{user:C,record:P(le(An))},Removal:{user:C},Expire:{before:U,retention_s:I},Seal:{position:U,previous:E,server:C},HandoffAborted:{server:C},Upgrade:{},Offer:{user:C},Accept:{},Decline:{},
Close:{value:qa},Home:{home:C,contacts:B(Zf,4)},SetName:{value:Te},SetHome:{value:P(C)},Loss:{tenure:I,first_lost:U,owner:P(T({user:C,is_admitted:Ke}))},Certify:{user:C,certificate:Dt},PauseInvite:{key:C,
is_paused:Ke},RateInvite:{key:C,per_minute:P(I)}}),Qf=T({turn:P(I),covers:B(P(Fa),2),signer:Jf}),as={turn:null,covers:[],signer:{kind:"First"}},el=T({version:ot,author:C,salt:Ge,deadline:I,content:wo}),
Xa={read(r){let e=el.read(r);return{...e,annex:e.version<it?as:Qf.read(r)}},write(r,e){el.write(r,e),e.version>=it&&Qf.write(r,e.annex)}},Wr=oo(Xa,T({signature:qe})),Lt=T({stream:E,entry:Wr}),yp=gt("M\
essage","Purge","State","Seal"),tl=ge({Full:{time:I,entry:Wr,changes:B(os)},Withheld:{time:I,author:E,entry:E,purge:U},Stripped:{time:I,entry:Wr,changes:B(os),purge:U}}),Vt=T({stream:E,position:U,previous:E,
tree:E,tenure:I,time:I,class:yp,messages:U,state:E,author:E,entry:E}),On=T({stream:E,position:U,id:E}),rl=T({position:U,previous:E,peaks:B(E),roots:Sr,messages:U,tenure:I,time:I});var nl=gt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed"),xp={read(r){let e=nl.read(r);return e==="Wron\
gTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:I.read(r)}:e},write(r,e){nl.write(r,Ar(e)),typeof e!="string"&&I.write(r,e.value)}};function Ar(r){return typeof r=="string"?r:r.
kind}function yo(r){return Ja(r,"WrongTurn")}function Ja(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var bp=T({circle:E,name:Te,maker:C,expires:I}),vp=ge(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:I},TargetBehind:{value:I}}),kp=ge({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:ot},NoRoom:{},Clocks:{value:vp}}),Qa=ge({Committed:{
value:Vt},Joined:{},Refused:{value:xp},Handoff:{value:kp},Pages:{value:E},Offers:{value:B(bp,256)},Homes:{homes:B(Qe,3),last:E},Attempt:{value:U},Seal:{value:P(Wr)},Among:{index:I,siblings:B(E,11)},Returns:{
value:B(pe(E,U),2048)},Own:{value:B(pe(U,E),1024)}}),Gr=T({group:E,tenure:I,time:I,request:P(E),heads:B(On,2048),verdicts:B(Qa,258)}),Za=T({opening:rl,slots:rt,closing:B(E)}),sl=T({positions:T({start:U,
end:U}),subtrees:B(E,106),last:ge({Id:{value:E},Header:{value:Vt}}),changes:B(os,4)}),Ep=T({span:Za,skips:rt,purges:B(Za)}),Xr=2048,Sp=T({head:P(T({header:Vt,peaks:B(E),roots:Sr})),settings:ss,membership:B(
is(zr),513),seal:P(Za),known:P(T({header:Vt,peaks:B(E),closing:B(E)})),page:P(Ep),warrants:B(Wr)}),Ya=524288,Ap=ge({Roster:{value:B(is(zr),Ya)},Bans:{value:B(is(U),Ya)},Invites:{value:B(is(lo),Ya)}}),
Op=ge({Slots:{value:rt},Skip:{subtrees:B(E),header:Vt,roots:Sr,settings:P(ss)}}),Mp=ge({Busy:{retry_after_ms:I},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{
value:Te},Stopped:{},Full:{}}),xo=T({server:C,nonce:Ge}),Tp=ge({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:xo},CutOff:{}}),ir=le(Gr),ol=ge({Chain:{value:zt},Verdicts:{value:ir},Snapshot:{statement:ir,
streams:B(Sp,Xr)},Listing:{statement:ir,header:Vt,roots:Sr,through:E,rows:Ap},Tail:{statement:ir,steps:B(Op,16384),warrants:B(Wr)},Renew:{},Done:{},Problem:{value:Mp},Status:{value:Tp},Offers:{},Attested:{
value:le(xo)},Parcel:Pt,Vouch:Pt,Branches:Pt,Vault:{value:Ga}}),Rp=T({header:Vt,peaks:B(E),start:U,before:B(E),ids:B(E,4096),closing:B(E)}),Or=ge({Fork:{group:E,records:B(Kt),first:ir,second:ir},BeyondSeal:{
group:E,records:B(Kt),statement:ir,seal:Lt},Branches:{group:E,records:B(Kt),first:Kt,second:Kt},OtherPast:{group:E,records:B(Kt),first:ir,second:ir,past:Rp}});var bo=T({user:C,home:C,group:E,known:I,tenure:I,last:P(E),hints:B(Qe),certificate:P(Dt)}),ec=T({user:C,home:C,handle:Te,certificate:P(Dt)}),vo=T({group:E,tenure:I,record:P(E),nonce:Ge,entries:B(Lt),home:P(
Qe),sealed:P(T({from:C,parcel:T({salt:Ge,bytes:rt})}))}),_p=ge({From:{start:U,count:I},Before:{end:U,count:I},MessagesFrom:{start:U,end:U,count:I},MessagesBefore:{start:U,end:U,count:I}}),il=T({stream:E,
known:P(U),window:_p}),Bp=gt("Full","Messages","Heads"),Lp=gt("Roster","Bans","Invites"),Ip=ge({Open:{joins:B(Lt),wants:B(il),tail:P(Bp),home:P(Qe)},Read:{value:il},List:{stream:E,map:Lp,from:E,rows:I},
HandOff:{order:le(Sn),target:Qe,attempt:P(U)},Heads:{},Offers:{after:E},Homes:{},Seal:{stream:E,tenure:I},Own:{stream:E,from:U}}),ko=T({group:E,tenure:I,record:P(E),user:C,via:P(C),nonce:Ge,expires:I,
operation:Ip,certificate:P(Dt)}),Cp=ge({Submit:{value:vo},Ask:{ask:le(ko),secret:Ge}}),al=ge({Chain:{group:E,known:I,last:P(E)},Lookup:{value:le(bo)},Submit:{value:vo},Ask:{value:le(ko)},Register:{value:le(
ec)},Found:{value:le(En)},Witness:{group:E,chain:zt,statement:P(le(Gr))},ViaHome:{lookup:le(bo),request:Cp,time_left_ms:I,chain:P(zt)},Attest:{value:Ge},Reached:{value:le(xo)},Endorse:{value:le(T({server:C,
group:E,chain:zt}))},Mandate:Pt,Deliver:Pt,Tell:Pt,Vouch:Pt,Declare:Pt,Reopen:Pt,Amend:{value:le(Vr)},Certify:{group:E,tenure:I,user:C,certificate:Dt},Deposit:{value:le(po)},Recall:{value:le(mo)},Unregister:{
value:le(go)}});var Eo=1,So=16,cl=T({witness:C,time:I,root:E}),Hp=T({witness:C,time:I,record:E,path:B(E,14),signature:qe}),fl=T({witnesses:B(C,So),held:P(pe(I,U))}),ll=T({vouches:B(Hp,So),chain:P(zt)});var Yr=globalThis.process?.getBuiltinModule?.("node:crypto");var cs=new rs;function J(r,e){return t=>(cs.clear(),cs.number(1,r),e.write(cs,t),Yr?.hash?.("sha256",cs.finish())??Fe(no(cs.finish())))}var fs=pe(E,E),A={entry:J(1,oo(T({group:E,stream:E}),Xa)),signedEntry:J(
2,pe(E,qe)),salt:J(3,Ge),author:J(4,fs),commit:J(5,Vt),treeNode:J(6,fs),treeRoot:J(7,fs),mapPath:J(8,C),mapLeaf:r=>J(9,pe(C,r)),mapBranch:J(10,fs),settings:J(11,ss),state:J(12,Sr),circle:J(13,E),admission:J(
14,T({group:E,stream:E,user:C})),record:J(15,Kt),charter:J(16,En),founding:J(17,pe(le(En),C)),order:J(18,Sn),succession:J(19,uo),release:J(20,le(uo)),ownerChange:J(21,An),card:J(22,ho),statement:Np,flatStatement:J(
23,Gr),ask:J(24,ko),submit:J(25,vo),parcelKey:J(31,T({use:Te,shared:E,receiver:C,salt:Ge})),lookup:J(26,bo),registration:J(27,ec),link:J(28,rt),witness:J(30,le(An)),nonce:J(32,Ge),pages:J(33,B(P(T({start:U,
count:U,withheld:B(pe(U,U)),skipped:B(pe(U,U))})))),head:J(80,On),heads:J(81,T({group:E,tenure:I,time:I,request:P(E),root:E,verdicts:B(Qa)})),text:J(82,pe(Ge,Te)),appointment:J(90,pe(C,C)),certificate:J(
91,T({user:C,number:I,key:C})),recoverySeed:J(92,Ge),signingSeed:J(93,pe(Ge,I)),sealingKey:J(94,E),deposit:J(95,po),recall:J(96,mo),unregistration:J(97,go),vouch:J(50,cl),vouchLeaf:J(51,E),vouchNode:J(
52,fs),lossOrder:J(60,Ka),loss:J(61,za),amendment:J(62,Vr),consent:J(63,le(Vr)),entrustment:J(65,Sn),amendmentWitness:J(64,pe(le(Vr),P(qe)))};function tc(r){let e=[r.map(A.head)];for(let t=e[0]??[];t.
length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[A.treeNode([n,o[s+1]??at])]);return e}function Np(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return A.heads({...r,root:tc(e).at(-1)?.[0]??
at});if(!n||s?.kind!=="Among")return A.flatStatement(r);let o=(i,a,c)=>A.treeNode(s.index>>>c&1?[a,i]:[i,a]);return A.heads({...r,root:s.siblings.reduce(o,A.head(n)),verdicts:t.slice(0,-1)})}function Ao(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Oo=r=>r?`"${r}" `:"";function rc(r,e=""){if(typeof r!=
"boolean")throw new TypeError(Oo(e)+"expected boolean, got type="+typeof r);return r}function Mo(r,e=""){if(typeof r!="number")throw new TypeError(Oo(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(Oo(e)+"expected integer >= 0, got "+r);return r}function ct(r,e,t=""){if(Ao(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Mo(e,"length");let n=Ao(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Oo(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function ls(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function us(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var Wt=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function et(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function Up(r){for(let e=0;e<r.length;e++)r[e]=et(r[e]);return r}var hs=Wt?r=>r:Up;function Mr(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function To(r,e){if(r=ct(r),e=ct(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function ds(r,e,t=0){for(let n=t;n<r.length;n++)if(Ao(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function Pp(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Ro=(r,e)=>{function t(n,...s){if(ct(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];ct(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=oc(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||ds(s,!1,i),r.withAAD&&s[i]!==void 0&&ct(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");ct(h,void 0,"output")}},f=!1;return{encrypt(u,h){return f=Pp(f),ct(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(ct(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function nc(r,e,t=!0){if(Mo(
r,"expectedLength"),rc(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(ct(e,r,"output"),t&&!sc(e))throw new Error("invalid output, must be aligned");return e}function sc(r){return r.byteOffset%4===0}function oc(r){ct(r);let e=new Uint8Array(r.length);return e.set(r),e}var _o=16,Dp=512,Fp=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),se=new Int32Array(1024),oe=new Int32Array(1024),
ie=new Int32Array(1024),ae=new Int32Array(1024),ce=new Int32Array(4),At=new Uint8Array(_o),Tr=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],Rr=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function jp(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let h=u*l;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=l>>>1;d>=1;d>>>=1){let m=h+d;r[m]=i,e[m]=a,t[m]=c,n[m]=f;let g=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&g}for(let d=2;d<l;d<<=1){let m=h+d,g=r[m],p=e[m],b=t[m],y=n[m];for(let x=1;x<d;x++){let k=h+x,v=m+x;r[v]=g^r[k],e[v]=p^e[k],t[v]=b^t[k],n[v]=y^n[k]}}}}function ps(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,h=0;for(let d=3;d>=0;d--){let m=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let x=h;h=u,u=l,l=f^x<<31^x<<30^x<<25,f=x^x>>>1^x>>>2^x>>>7}let g=m>>>24,p=(m>>>16&255)+256,b=(m>>>8&255)+512,y=(m&
255)+768;f^=r[g]^r[p]^r[b]^r[y],l^=e[g]^e[p]^e[b]^e[y],u^=t[g]^t[p]^t[b]^t[y],h^=n[g]^n[p]^n[b]^n[y]}else for(let g=0;g<4;g++){let p=Fp[h&255];h=h>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^p;let b=m>>>
4&15,y=(m&15)+16;f^=r[b]^r[y],l^=e[b]^e[y],u^=t[b]^t[y],h^=n[b]^n[y],m>>>=8}}ce[0]=f,ce[1]=l,ce[2]=u,ce[3]=h}function ul(r,e,t){let n=ce[0],s=ce[1],o=ce[2],i=ce[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],f=((i>>>16^r[a+2])&255)+256,l=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=se[c]^se[f]^se[l]^se[u],d=oe[c]^oe[f]^oe[l]^oe[u],m=ie[c]^ie[f]^ie[l]^ie[u],g=ae[c]^ae[f]^ae[l]^ae[u],p=g;g=m,m=
d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+7],f=((o>>>16^r[a+6])&255)+256,l=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=se[c]^se[f]^se[l]^se[u],d^=oe[c]^oe[f]^oe[l]^oe[u],m^=ie[c]^
ie[f]^ie[l]^ie[u],g^=ae[c]^ae[f]^ae[l]^ae[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+11],f=((s>>>16^r[a+10])&255)+256,l=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
se[c]^se[f]^se[l]^se[u],d^=oe[c]^oe[f]^oe[l]^oe[u],m^=ie[c]^ie[f]^ie[l]^ie[u],g^=ae[c]^ae[f]^ae[l]^ae[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a+15],f=((n>>>16^r[a+14])&255)+
256,l=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^se[c]^se[f]^se[l]^se[u],s=d^oe[c]^oe[f]^oe[l]^oe[u],o=m^ie[c]^ie[f]^ie[l]^ie[u],i=g^ae[c]^ae[f]^ae[l]^ae[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],f=((i>>>16^r[a+13])&255)+256,l=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=se[c]^se[f]^se[l]^se[u],d=oe[c]^oe[f]^oe[l]^oe[u],m=ie[c]^ie[f]^ie[l]^ie[u],g=ae[c]^ae[f]^ae[l]^ae[u],p=g;
g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+8],f=((o>>>16^r[a+9])&255)+256,l=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=se[c]^se[f]^se[l]^se[u],d^=oe[c]^oe[f]^oe[l]^oe[u],
m^=ie[c]^ie[f]^ie[l]^ie[u],g^=ae[c]^ae[f]^ae[l]^ae[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+4],f=((s>>>16^r[a+5])&255)+256,l=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=se[c]^se[f]^se[l]^se[u],d^=oe[c]^oe[f]^oe[l]^oe[u],m^=ie[c]^ie[f]^ie[l]^ie[u],g^=ae[c]^ae[f]^ae[l]^ae[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a],f=((n>>>16^r[a+1])&
255)+256,l=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^se[c]^se[f]^se[l]^se[u],s=d^oe[c]^oe[f]^oe[l]^oe[u],o=m^ie[c]^ie[f]^ie[l]^ie[u],i=g^ae[c]^ae[f]^ae[l]^ae[u]}ce[0]=n,ce[1]=s,ce[2]=o,ce[3]=
i}function hl(r,e,t,n,s){ce[0]=0,ce[1]=0,ce[2]=0,ce[3]=0;let o=s>Dp;return jp(se,oe,ie,ae,o?4:2,o?8:4,r,e,t,n),o?1024:32}function ic(r,e,t){let n=e.length,s=n-n%_o;if(s>0)if(r===1024)ul(e,s,t);else for(let o=0;o<s;o+=_o)t?ps(se,oe,ie,ae,!1,ce[0]^Rr(e,o+12),ce[1]^Rr(e,o+8),ce[2]^Rr(e,o+4),ce[3]^Rr(e,o)):ps(se,oe,ie,ae,!1,
ce[0]^Tr(e,o),ce[1]^Tr(e,o+4),ce[2]^Tr(e,o+8),ce[3]^Tr(e,o+12));if(s<n){At.fill(0),At.set(e.subarray(s));try{r===1024?ul(At,_o,t):t?ps(se,oe,ie,ae,!1,ce[0]^Rr(At,12),ce[1]^Rr(At,8),ce[2]^Rr(At,4),ce[3]^
Rr(At,0)):ps(se,oe,ie,ae,!1,ce[0]^Tr(At,0),ce[1]^Tr(At,4),ce[2]^Tr(At,8),ce[3]^Tr(At,12))}finally{At.fill(0)}}}function ac(r,e,t,n,s){ps(se,oe,ie,ae,r===1024,ce[0]^e,ce[1]^t,ce[2]^n,ce[3]^s)}function dl(){
return ce}function pl(r){ce.fill(0),At.fill(0),se.fill(0,0,r),oe.fill(0,0,r),ie.fill(0,0,r),ae.fill(0,0,r)}var cc=16;var Kp=283;function vl(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function fc(r){return r<<1^Kp&-(r>>7)}function ml(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=fc(r);return t}var ue=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=fc(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return us(r),e})();var zp=r=>r<<24|r>>>8,Vp=r=>r<<8|r>>>24,Lo=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=ue[t],s=ml(n,3)<<24|n<<16|n<<8|ml(n,2);for(let o=0;o<r;o++)s=Vp(s);e[t]=s}return e},D=Lo(0),j=Lo(1),
q=Lo(2),F=Lo(3);var Wp=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=fc(t))r[e]=t;return r})(),L=new Int32Array(60),ee=new Int32Array(4),ms=new Int32Array(1024),Mn=new Uint8Array(cc),Tn=new Uint8Array(cc),
ar=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,ut=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},gl=r=>ue[r&255]|ue[r>>>8&255]<<8|ue[r>>>16&255]<<16|ue[r>>>24]<<24;function wl(r,e){ct(r,void 0,
"aes key"),vl(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=ar(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=gl(zp(i))^Wp[o/n-1]:n>6&&(o&7)===4&&(i=gl(i)),e[o]=e[o-n]^i}return s}function Rn(r,e,t,n,s){let o=s-4;r^=L[0],e^=L[1],t^=L[2],n^=L[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=D[r&255]^j[e>>>8&255]^q[t>>>16&255]^F[n>>>24]^L[l],a=D[e&255]^j[t>>>8&255]^q[n>>>16&255]^F[r>>>
24]^L[l+1],c=D[t&255]^j[n>>>8&255]^q[r>>>16&255]^F[e>>>24]^L[l+2],f=D[n&255]^j[r>>>8&255]^q[e>>>16&255]^F[t>>>24]^L[l+3],r=D[i&255]^j[a>>>8&255]^q[c>>>16&255]^F[f>>>24]^L[l+4],e=D[a&255]^j[c>>>8&255]^
q[f>>>16&255]^F[i>>>24]^L[l+5],t=D[c&255]^j[f>>>8&255]^q[i>>>16&255]^F[a>>>24]^L[l+6],n=D[f&255]^j[i>>>8&255]^q[a>>>16&255]^F[c>>>24]^L[l+7];i=D[r&255]^j[e>>>8&255]^q[t>>>16&255]^F[n>>>24]^L[o-4],a=D[e&
255]^j[t>>>8&255]^q[n>>>16&255]^F[r>>>24]^L[o-3],c=D[t&255]^j[n>>>8&255]^q[r>>>16&255]^F[e>>>24]^L[o-2],f=D[n&255]^j[r>>>8&255]^q[e>>>16&255]^F[t>>>24]^L[o-1],ee[0]=(ue[i&255]|ue[a>>>8&255]<<8|ue[c>>>
16&255]<<16|ue[f>>>24]<<24)^L[o],ee[1]=(ue[a&255]|ue[c>>>8&255]<<8|ue[f>>>16&255]<<16|ue[i>>>24]<<24)^L[o+1],ee[2]=(ue[c&255]|ue[f>>>8&255]<<8|ue[i>>>16&255]<<16|ue[a>>>24]<<24)^L[o+2],ee[3]=(ue[f&255]|
ue[i>>>8&255]<<8|ue[a>>>16&255]<<16|ue[c>>>24]<<24)^L[o+3]}function Gp(r,e,t,n,s,o,i,a,c,f,l,u,h){let d=L[h],m=L[h+1],g=L[h+2],p=L[h+3],b=L[h+4],y=L[h+5],x=L[h+6],k=L[h+7],v=L[h+8],O=L[h+9],_=L[h+10],X=L[h+11],V=L[h+12],K=L[h+13],H=L[h+14],Z=L[h+15],Y=L[h+16],
z=L[h+17],$=L[h+18],S=L[h+19],R=L[h+20],N=L[h+21],G=L[h+22],Q=L[h+23],re=L[h+24],te=L[h+25],be=L[h+26],Be=L[h+27],$e=L[h+28],Le=L[h+29],De=L[h+30],Je=L[h+31],We=L[12],Et=L[13],sr=L[14],br=L[15],$r=L[16],
pn=L[17],mn=L[18],gn=L[19],wn=L[20],yn=L[21],xn=L[22],va=L[23],ka=L[24],Gs=L[25],Xs=L[26],Ys=L[27];for(;l<u;l+=4,o++){let Kr=r^(a?D[o^i]:F[o^i]),ye=e^D[Kr&255],xe=t^F[Kr>>>24],Oe=n^q[Kr>>>16&255],Me=s^
j[Kr>>>8&255],ve=0,ke=0,Ee=0,Se=0;h>12&&(ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^We,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^Et,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>
24]^sr,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^br,ye=D[ve&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^$r,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[ve>>>24]^pn,Oe=D[Ee&255]^j[Se>>>8&255]^
q[ve>>>16&255]^F[ke>>>24]^mn,Me=D[Se&255]^j[ve>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^gn,h>20&&(ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^wn,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^
yn,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^xn,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^va,ye=D[ve&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^ka,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>
16&255]^F[ve>>>24]^Gs,Oe=D[Ee&255]^j[Se>>>8&255]^q[ve>>>16&255]^F[ke>>>24]^Xs,Me=D[Se&255]^j[ve>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^Ys)),ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^d,ke=D[xe&255]^
j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^m,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^g,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^p,ye=D[ve&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>
24]^b,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[ve>>>24]^y,Oe=D[Ee&255]^j[Se>>>8&255]^q[ve>>>16&255]^F[ke>>>24]^x,Me=D[Se&255]^j[ve>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^k,ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>
16&255]^F[Me>>>24]^v,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^O,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^_,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^X,ye=D[ve&255]^j[ke>>>
8&255]^q[Ee>>>16&255]^F[Se>>>24]^V,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[ve>>>24]^K,Oe=D[Ee&255]^j[Se>>>8&255]^q[ve>>>16&255]^F[ke>>>24]^H,Me=D[Se&255]^j[ve>>>8&255]^q[ke>>>16&255]^F[Ee>>>24]^Z,
ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^Y,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^z,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^$,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&
255]^F[Oe>>>24]^S,ye=D[ve&255]^j[ke>>>8&255]^q[Ee>>>16&255]^F[Se>>>24]^R,xe=D[ke&255]^j[Ee>>>8&255]^q[Se>>>16&255]^F[ve>>>24]^N,Oe=D[Ee&255]^j[Se>>>8&255]^q[ve>>>16&255]^F[ke>>>24]^G,Me=D[Se&255]^j[ve>>>
8&255]^q[ke>>>16&255]^F[Ee>>>24]^Q,ve=D[ye&255]^j[xe>>>8&255]^q[Oe>>>16&255]^F[Me>>>24]^re,ke=D[xe&255]^j[Oe>>>8&255]^q[Me>>>16&255]^F[ye>>>24]^te,Ee=D[Oe&255]^j[Me>>>8&255]^q[ye>>>16&255]^F[xe>>>24]^
be,Se=D[Me&255]^j[ye>>>8&255]^q[xe>>>16&255]^F[Oe>>>24]^Be,f[l]=c[l]^(ue[ve&255]|ue[ke>>>8&255]<<8|ue[Ee>>>16&255]<<16|ue[Se>>>24]<<24)^$e,f[l+1]=c[l+1]^(ue[ke&255]|ue[Ee>>>8&255]<<8|ue[Se>>>16&255]<<
16|ue[ve>>>24]<<24)^Le,f[l+2]=c[l+2]^(ue[Ee&255]|ue[Se>>>8&255]<<8|ue[ve>>>16&255]<<16|ue[ke>>>24]<<24)^De,f[l+3]=c[l+3]^(ue[Se&255]|ue[ve>>>8&255]<<8|ue[ke>>>16&255]<<16|ue[Ee>>>24]<<24)^Je}}function yl(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:et(i))>>>0;if(f<=8){for(let z=0;z<f;z+=4)if(e?n=l:i=et(l),Rn(n,s,o,i,r),c[z]=a[z]^ee[0],c[z+1]=a[z+1]^ee[1],c[z+2]=a[z+2]^ee[2],c[z+3]=a[z+3]^ee[3],l=l+1>>>0,!t&&!e&&l===0){let $=et(o)+1>>>
0;if(o=et($),$===0){let S=et(s)+1>>>0;s=et(S),S===0&&(n=et(et(n)+1>>>0))}}e?n=l:i=et(l),ee[0]=n,ee[1]=s,ee[2]=o,ee[3]=i;return}let u=L[0],h=L[1],d=L[2],m=L[3],g=L[4],p=L[5],b=L[6],y=L[7],x=L[8],k=L[9],
v=L[10],O=L[11],_=r-32,X=e?u&255:m>>>24,V,K,H,Z;if(e){let z=s^h,$=o^d,S=i^m;V=j[z>>>8&255]^q[$>>>16&255]^F[S>>>24]^g,K=D[z&255]^j[$>>>8&255]^q[S>>>16&255]^p,H=D[$&255]^j[S>>>8&255]^F[z>>>24]^b,Z=D[S&255]^
q[z>>>16&255]^F[$>>>24]^y}else{let z=n^u,$=s^h,S=o^d;V=D[z&255]^j[$>>>8&255]^q[S>>>16&255]^g,K=D[$&255]^j[S>>>8&255]^F[z>>>24]^p,H=D[S&255]^q[z>>>16&255]^F[$>>>24]^b,Z=j[z>>>8&255]^q[$>>>16&255]^F[S>>>
24]^y}let Y=0;for(;Y<f;){let z=l&255,$=256-z<<2,S=Y+$<f?Y+$:f,R,N,G;if(e){let Le=l^u;R=K^F[Le>>>24],N=H^q[Le>>>16&255],G=Z^j[Le>>>8&255]}else{let Le=et(l)^m;R=K^q[Le>>>16&255],N=H^j[Le>>>8&255],G=Z^D[Le&
255]}let Q=j[R>>>8&255]^q[N>>>16&255]^F[G>>>24]^x,re=D[R&255]^j[N>>>8&255]^q[G>>>16&255]^k,te=D[N&255]^j[G>>>8&255]^F[R>>>24]^v,be=D[G&255]^q[R>>>16&255]^F[N>>>24]^O;Gp(V,Q,re,te,be,z,X,e,a,c,Y,S,_);let Be=S-
Y>>>2,$e=l+Be>>>0;if(!t&&!e&&$e<l){let Le=et(o)+1>>>0;if(o=et(Le),Le===0){let Et=et(s)+1>>>0;s=et(Et),Et===0&&(n=et(et(n)+1>>>0))}let De=n^u,Je=s^h,We=o^d;V=D[De&255]^j[Je>>>8&255]^q[We>>>16&255]^g,K=
D[Je&255]^j[We>>>8&255]^F[De>>>24]^p,H=D[We&255]^q[De>>>16&255]^F[Je>>>24]^b,Z=j[De>>>8&255]^q[Je>>>16&255]^F[We>>>24]^y}l=$e,Y=S}e?n=l:i=et(l),ee[0]=n,ee[1]=s,ee[2]=o,ee[3]=i}var xl=1073741824;function bl(r,e,t,n,s,o,i,a,c){
let f=a.length,l=f-f%cc;if(l>0)if(Wt&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let h=l-u>xl?xl:l-u,d=h>>>2,m=new Int32Array(a.buffer,a.byteOffset+u,d),g=new Int32Array(c.buffer,c.byteOffset+
u,d);yl(r,e,t,n,s,o,i,m,g,d),n=ee[0],s=ee[1],o=ee[2],i=ee[3],u+=h}}else try{let u=0;for(;u<l;){let h=l-u>4096?4096:l-u,d=h>>>2;for(let m=0,g=u;m<d;m++,g+=4)ms[m]=ar(a,g);yl(r,e,t,n,s,o,i,ms,ms,d),n=ee[0],
s=ee[1],o=ee[2],i=ee[3];for(let m=0,g=u;m<d;m++,g+=4)ut(c,g,ms[m]);u+=h}}finally{ms.fill(0)}if(l<f){Rn(n,s,o,i,r);try{ut(Mn,0,ee[0]),ut(Mn,4,ee[1]),ut(Mn,8,ee[2]),ut(Mn,12,ee[3]);for(let u=l,h=0;u<f;u++,
h++)c[u]=a[u]^Mn[h]}finally{Mn.fill(0)}}ee[0]=n,ee[1]=s,ee[2]=o,ee[3]=i}function Xp(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?ac(r,c,f,i,a):ac(r,i,a,c,f)}var Bo=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},kl=Ro({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){ds(s,!0);let o=16,i=Bo("AAD",0,2**36),a=Bo("plaintext",0,2**36),c=Bo("nonce",12,12),f=Bo("ciphertext",16,2**36+16);ct(e,void 0,"aes key"),vl(e),c(t.length),n!==void 0&&
i(n.length);let l=ar(t,0),u=ar(t,4),h=ar(t,8);function d(){let g=wl(e,L),p=new Uint8Array(e.length);try{Rn(0,l,u,h,g);let b=ee[0],y=ee[1];Rn(1,l,u,h,g);let x=ee[0],k=ee[1],v=-(b&1),O=b>>>1|y<<31,_=y>>>
1|x<<31,X=x>>>1|k<<31,V=k>>>1^3774873600&v;for(let K=0,H=2;K<p.length;K+=8,H++)Rn(H,l,u,h,g),ut(p,K,ee[0]),ut(p,K+4,ee[1]);return wl(p,L),{tw:g,h0:V,h1:X,h2:_,h3:O}}finally{p.fill(0)}}function m(g,p,b,y,x,k){
let v=n?n.length:0,O=hl(p,b,y,x,k.length+v);try{n&&v&&ic(O,n,!0),k.length&&ic(O,k,!0),Xp(O,v,k.length,!0);let _=dl();Rn(_[3]^l,_[2]^u,_[1]^h,_[0]&2147483647,g)}finally{pl(O)}}return{encrypt(g){a(g.length);
let p=g.length;try{let{tw:b,h0:y,h1:x,h2:k,h3:v}=d(),O=new Uint8Array(p+o);m(b,y,x,k,v,g);let _=ee[0],X=ee[1],V=ee[2],K=ee[3];return ut(O,p,_),ut(O,p+4,X),ut(O,p+8,V),ut(O,p+12,K),bl(b,!0,!0,_,X,V,K|2147483648,
g,O.subarray(0,p)),O}finally{L.fill(0),ee.fill(0)}},decrypt(g){f(g.length);let p=g.subarray(0,-o),b=g.subarray(-o);try{let{tw:y,h0:x,h1:k,h2:v,h3:O}=d(),_=new Uint8Array(p.length);if(bl(y,!0,!0,ar(b,0),
ar(b,4),ar(b,8),ar(b,12)|2147483648,p,_),m(y,x,k,v,O,_),ut(Tn,0,ee[0]),ut(Tn,4,ee[1]),ut(Tn,8,ee[2]),ut(Tn,12,ee[3]),!To(b,Tn))throw us(_),new Error("invalid polyval tag");return _}finally{L.fill(0),ee.
fill(0),Tn.fill(0)}}}});function Co(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var Xe=(r,e,t)=>_t(r,e,t),_n=or;function _r(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var El=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Re(r,e){let t=r;if(El(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(El(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function Zr(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var Al=Fe,lc=(...r)=>St(...r),Ol=r=>Ie(r),gs=Zs,ws=r=>bn(r),Io=BigInt(0),Sl=BigInt(1),Yp=r=>r?`"${r}" `:
"";function It(r,e=""){if(typeof r!="boolean")throw new TypeError(Yp(e)+"expected boolean, got type="+typeof r);return r}function Zp(r){if(typeof r=="bigint"){if(!Br(r))throw new RangeError("positive \
bigint expected, got "+r)}else _n(r);return r}function ys(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function Ml(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?Io:BigInt("0x"+r)}function Ho(r){return Ml(Fe(r))}function cr(r){return Ml(Fe(Ft(_t(r)).reverse()))}
function uc(r,e){if(or(e),e===0)throw new Error("zero output length is invalid");r=Zp(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return Ie(n.padStart(t,"0"))}
function No(r,e){return uc(r,e).reverse()}function Ft(r){return Uint8Array.from(Xe(r))}function Br(r){return typeof r=="bigint"&&Io<=r}function hc(r,e,t){return Br(r)&&Br(e)&&Br(t)&&e<=r&&r<t}function Jr(r,e,t,n){if(!hc(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function dc(r){if(r<Io)throw new Error("expected non-negative bigint, got "+r);return r===Io?0:r.toString(2).length}var Tl=r=>(_n(r,"n"),(Sl<<BigInt(r))-Sl);function Ct(r,e={},t={},n="object"){_r(r,n),_r(e,"fields"),_r(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
Re(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var nt=BigInt(0),Ne=BigInt(1),Qr=BigInt(2),Bl=BigInt(3),pc=BigInt(4),Ll=BigInt(5),Jp=BigInt(7),Il=BigInt(8),Qp=BigInt(9),em=BigInt(15),Cl=BigInt(16),tm=BigInt("0x10000000000000000");function Ce(r,e){if(e<=
nt)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=nt?t:e+t}function rm(r,e,t){if(t<=Ne)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<nt)throw new Error("invalid exponent, negatives unsupported");if(e===nt)return Ne;if(e===Ne)return r;let n=r%t;if(n<nt&&(n+=t),e<tm){let a=Ne;for(;e>
nt;)e&Ne&&(a=a*n%t),n=n*n%t,e>>=Ne;return a}let s=[];for(;e>nt;)s.push(Number(e&em)),e>>=pc;let o=new Array(16);o[0]=Ne,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function Ht(r,e,t){if(t<=Ne)throw new Error("pow2: expected modulus > 1, got "+t);if(e<nt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >nt;)n*=n,n%=t;return n}function Rl(r,e){if(r===nt)throw new Error("invert: expected non-zero number");if(e<=Ne)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Ce(r,e),n=e,s=nt,o=Ne;for(;t!==nt;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==Ne)throw new Error("invert: does not exist");return Ce(s,e)}function mc(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function gc(r,e){if((r&Ne)===nt)throw new Error(e+": expected odd modulus, got "+r)}function Hl(r,e){let t=r,
n=(t.ORDER+Ne)/pc,s=t.pow(e,n);return mc(t,s,e),s}function nm(r,e){let t=r,n=(t.ORDER-Ll)/Il,s=t.mul(e,Qr),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,Qr),o),c=t.mul(i,t.sub(a,t.ONE));return mc(t,c,e),c}
function sm(r){let e=Do(r),t=Nl(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+Jp)/Cl;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),h=f.mul(l,s),d=f.mul(l,o),m=f.eql(f.sqr(u),c),g=f.eql(f.sqr(
h),c);l=f.cmov(l,u,m),u=f.cmov(d,h,g);let p=f.eql(f.sqr(u),c),b=f.cmov(l,u,p);return mc(f,b,c),b})}function Nl(r){if(r<Bl)throw new Error("sqrt is not defined for small field");gc(r,"tonelliShanks");let e=r-
Ne,t=0;for(;e%Qr===nt;)e/=Qr,t++;let n=Qr,s=Do(r);for(;xs(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Hl;let o=s.pow(n,e),i=(e+Ne)/Qr;return function(c,f){
let l=c;if(l.is0(f))return f;if(xs(l,f)!==1)throw new Error("Cannot find square root");let u=t,h=l.mul(l.ONE,o),d=l.pow(f,e),m=l.pow(f,i);for(;!l.eql(d,l.ONE);){if(l.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let g=1,p=l.sqr(d);for(;!l.eql(p,l.ONE);)if(g++,p=l.sqr(p),g===u)throw new Error("Cannot find square root");let b=Ne<<BigInt(u-g-1),y=l.pow(h,b);u=g,h=l.sqr(y),d=
l.mul(d,h),m=l.mul(m,y)}return m}}function om(r){return gc(r,"Fp.sqrt"),r%pc===Bl?Hl:r%Il===Ll?nm:r%Cl===Qp?sm(r):Nl(r)}var Ul=(r,e)=>(Ce(r,e)&Ne)===Ne,im=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function Bn(r){if(_r(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);ys(r.BYTES,"BYTES"),ys(r.BITS,"BITS");for(let e of im)Zr(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=Ne)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function Po(r,e,t=!1){Bn(r),Co(e,"nums"),It(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function xs(r,e){Bn(r);let t=r;gc(t.ORDER,"FpLegendre");let n=(t.ORDER-Ne)/Qr,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function am(r,e){if(e!==void 0&&_n(e),r<=nt)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=dc(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var _l=new WeakMap,
Uo=class{ORDER;BITS;BYTES;isLE;ZERO=nt;ONE=Ne;_lengths;_mod;constructor(e,t={}){if(e<=Ne)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,Ct(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Re(t,"BITS"),o=Re(t,"sqrt"),i=Re(t,"isLE"),a=Re(t,"allowedLengths"),c=Re(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=am(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return Ce(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return nt<=e&&e<this.ORDER}is0(e){return e===nt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&Ne)===Ne}neg(e){return Ce(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Ce(e*e,this.ORDER)}add(e,t){return Ce(e+t,this.ORDER)}sub(e,t){return Ce(e-t,this.ORDER)}mul(e,t){return Ce(e*t,this.
ORDER)}pow(e,t){return rm(e,t,this.ORDER)}div(e,t){return Ce(e*Rl(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Rl(e,this.ORDER)}sqrt(e){
let t=_l.get(this);return t||_l.set(this,t=om(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?No(e,this.BYTES):uc(e,this.BYTES)}fromBytes(e,t=!1){Xe(e),It(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?cr(e):Ho(e);if(a&&(c=Ce(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Po(this,e,!0)}cmov(e,t,n){return It(n,"condition"),n?t:e}};function Do(r,e={}){return Object.freeze(Uo.prototype),new Uo(r,e)}var xc=BigInt(0),bs=BigInt(1),cm=BigInt(4),wc=16,Pl=128,fm=5,Dl=2**31;function vs(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);Zr(e.fromAffine,
"Point.fromAffine"),Zr(e.fromBytes,"Point.fromBytes"),Zr(e.fromHex,"Point.fromHex"),_r(e.BASE,"Point.BASE"),_r(e.ZERO,"Point.ZERO"),Bn(e.Fp),Bn(e.Fn)}function jl(r,e){vs(r),ql(e,r);let t=Po(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function lm(r,e,t=1){if(_n(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function um(r,e){
let t=r*(4*e+128);if(t>Dl)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Dl/2**20+" MiB")}function hm(r,e){if(r!==void 0){Zr(r,"randomBytes");try{let t=r(
e);if(!gs(t)||t.length!==e)return}catch{return}return r}}function ql(r,e){Co(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function dm(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):Br(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var $l=new WeakMap;function yc(r){return $l.
get(r)||1}function pm(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function mm(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>xc;){let i=0;r&bs&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=bs}return o}function gm(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=bs),a.push(f)}if(r!==xc)throw new Error(
"invalid wnaf");return a}function wm(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Fo=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){vs(e),this.randomBytes=hm(t,wc),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=gm(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],h=l*i,d=Math.abs(u)-1,m=o[h];
for(let p=1;p<i;p++)m=p===d?o[h+p]:m;let g=m.negate();u===0?f=f.add(o[h]):c=c.add(u<0?g:m)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!hc(t,bs,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=yc(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Pl,o=this.randomBytes(wc);if(!gs(o)||o.length!==wc)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Ho(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=fm,o=1<<s,i=Tl(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let d=0;d<s;d++)f=f.double();let u=Number(t>>BigInt(l*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;f=f.add(
h)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===bs?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!Br(t))throw new Error("invalid scalar");let s=yc(
e);if(s===1||t>=this.Point.Fn.ORDER)return ym(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),lm(t,this.bits);
let n=Math.ceil((this.bits+Pl)/t)+1;um(n*2**(t-1),this.Point.Fp.BYTES),$l.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return yc(e)!==1}};function ym(r,e,t,n=!1){if(vs(r),ql(e,r),It(n,"all\
owOversized"),dm(t,r.Fn,n?r.Fn.ORDER**cm:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>pm(i,4)),o=t.map(i=>mm(i,4));return wm(r.ZERO,
s,o)}function Fl(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return Bn(e),e}else return Do(r,{isLE:t})}function Kl(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);Ct(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=Re(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(Br(f)&&f!==xc))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Fl(o.p,Re(t,"Fp"),n),a=Fl(o.n,Re(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function jo(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var qo=BigInt(0),ks=BigInt(1),$o=BigInt(2),xm=BigInt(4),zl=BigInt(8);function bm(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function Vl(r,e={}){
Ct(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Kl("edwards",r,t,Re(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(xs(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(xs(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Ct(t,{},{uvRatio:"function",randomBytes:"function"});let c=Re(t,"r\
andomBytes")??ws,f=Re(t,"uvRatio"),l=$o<<BigInt(s.BYTES*8)-ks;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>ks)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(x){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(x)}let h=f===void 0?(x,k)=>{try{return{isValid:!0,value:s.sqrt(s.div(x,k))}}catch{
return{isValid:!1,value:qo}}}:f;if(!bm(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?x=>s.neg(x):s.eql(i.a,s.ONE)?x=>x:x=>s.mul(i.a,x);function m(x,k,v=!1){
let O=v?ks:qo;return Jr("coordinate "+x,k,O,s.ORDER),k}function g(x){if(!(x instanceof p))throw new Error("EdwardsPoint expected")}class p{static BASE=new p(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new p(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(k,v,O,_){this.X=m("x",k),this.Y=m("y",v),this.Z=m("z",O,!0),this.T=m("t",_),Object.freeze(this)}static CURVE(){return i}static fromAffine(k){
if(k instanceof p)throw new Error("extended point not allowed");let{x:v,y:O}=k||{};return m("x",v),m("y",O),new p(v,O,s.ONE,s.mul(v,O))}static fromBytes(k,v=!1){let O=s.BYTES,{a:_,d:X}=i;k=Ft(Xe(k,O,"\
point")),It(v,"zip215");let V=Ft(k),K=k[O-1];V[O-1]=K&-129;let H=cr(V),Z=v?l:s.ORDER;Jr("point.y",H,qo,Z);let Y=s.sqr(H),z=s.sub(Y,s.ONE),$=s.sub(s.mulN(X,Y),_),{isValid:S,value:R}=h(z,$);if(!S)throw new RangeError(
"bad point: invalid y coordinate");let N=u(R),G=(K&128)!==0;if(!v&&s.is0(R)&&G)throw new RangeError("bad point: x=0 and x_0=1");return G!==N&&(R=s.neg(R)),p.fromAffine({x:R,y:v?s.create(H):H})}static fromHex(k,v=!1){
return p.fromBytes(Ol(k),v)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(k=6,v=!0){return It(v,"isLazy"),y.setWindowSize(this,k),v||this.multiply($o),this}assertValidity(){
let k=this,{a:v,d:O}=i;if(k.is0())throw new RangeError("bad point: ZERO");let{X:_,Y:X,Z:V,T:K}=k,H=s.sqr(_),Z=s.sqr(X),Y=s.sqr(V),z=s.sqr(Y),$=s.mul(H,v),S=s.mul(s.add($,Z),Y),R=s.add(z,s.mul(O,s.mul(
H,Z)));if(!s.eql(S,R))throw new RangeError("bad point: equation left != right (1)");let N=s.mul(_,X),G=s.mul(V,K);if(!s.eql(N,G))throw new RangeError("bad point: equation left != right (2)")}equals(k){
g(k);let{X:v,Y:O,Z:_}=this,{X,Y:V,Z:K}=k,H=s.mul(v,K),Z=s.mul(X,_),Y=s.mul(O,K),z=s.mul(V,_);return s.eql(H,Z)&&s.eql(Y,z)}is0(){return this.equals(p.ZERO)}negate(){return new p(s.neg(this.X),this.Y,this.
Z,s.neg(this.T))}double(){let{X:k,Y:v,Z:O}=this,_=s.sqr(k),X=s.sqr(v),V=s.mul(s.sqr(O),$o),K=d(_),H=s.addN(k,v),Z=s.sub(s.subN(s.sqr(H),_),X),Y=s.addN(K,X),z=s.subN(Y,V),$=s.subN(K,X),S=s.mul(Z,z),R=s.
mul(Y,$),N=s.mul(Z,$),G=s.mul(z,Y);return new p(S,R,G,N)}add(k){g(k);let{d:v}=i,{X:O,Y:_,Z:X,T:V}=this,{X:K,Y:H,Z,T:Y}=k,z=s.mul(O,K),$=s.mul(_,H),S=s.mul(s.mulN(V,v),Y),R=s.mul(X,Z),N=s.sub(s.subN(s.
mulN(s.addN(O,_),s.addN(K,H)),z),$),G=s.subN(R,S),Q=s.addN(R,S),re=s.sub($,d(z)),te=s.mul(N,G),be=s.mul(Q,re),Be=s.mul(N,re),$e=s.mul(G,Q);return new p(te,be,$e,Be)}subtract(k){return g(k),this.add(k.
negate())}multiply(k){if(!o.isValidNot0(k))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:v,f:O}=y.mulSecret(this,k,a,b);return b([v,O])[0]}multiplyUnsafe(k){if(!o.isValid(k))
throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return k===qo?p.ZERO:this.is0()||k===ks?this:y.mulUnsafe(this,k,b)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){return y.
mulUnsafe(this,i.n).is0()}toAffine(k){let v=this,O=k;if(O!=null&&typeof O!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof O);let{X:_,Y:X,Z:V}=v,K=v.is0();O==null&&(O=K?s.
create(zl):s.inv(V));let H=s.mul(_,O),Z=s.mul(X,O),Y=s.mul(V,O);if(K)return{x:s.ZERO,y:s.ONE};if(!s.eql(Y,s.ONE))throw new Error("invZ was invalid");return{x:H,y:Z}}clearCofactor(){return a===ks?this:
a===$o?this.double():a===xm?this.double().double():a===zl?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:k,y:v}=this.toAffine(),O=s.toBytes(v);return O[O.length-1]|=u(k)?128:0,
O}toHex(){return Al(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let b=x=>jl(p,x),y=new Fo(p,c);return y.bits>=6&&p.BASE.precompute(6),Object.freeze(p.prototype),Object.
freeze(p),p}function Wl(r,e,t={}){if(vs(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;Ct(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Re(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(ys(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=Re(s,"randomBytes")??ws,h=Re(s,"toMontgomery"),
d=Re(s,"toMontgomerySecret"),m=Re(s,"adjustScalarBytes"),g=m===void 0?S=>S:m,p=Re(s,"domain"),b=p===void 0?(S,R,N)=>{if(It(N,"phflag"),R.length||N)throw new Error("Contexts/pre-hash are not supported");
return S}:p;function y(S){return c.create(cr(S))}function x(S){let R=H.secretKey;Xe(S,H.secretKey,"secretKey");let N=Xe(n(S),2*R,"hashedSecretKey"),G=g(N.slice(0,R)),Q=N.slice(R,2*R),re=y(G);return{head:G,
prefix:Q,scalar:re}}function k(S){let{head:R,prefix:N,scalar:G}=x(S),Q=i.multiply(G),re=Q.toBytes();return{head:R,prefix:N,scalar:G,point:Q,pointBytes:re}}function v(S){return k(S).pointBytes}function O(S=Uint8Array.
of(),...R){let N=lc(...R);return y(n(b(N,Xe(S,void 0,"context"),!!o)))}function _(S,R,N={}){Ct(N,{},{},"options"),S=Ft(Xe(S,void 0,"message"));let G=Re(N,"context");G!==void 0&&(G=Ft(Xe(G,void 0,"cont\
ext"))),o&&(S=o(S));let{prefix:Q,scalar:re,pointBytes:te}=k(R),be=O(G,Q,S),Be=i.multiply(be).toBytes(),$e=O(G,Be,te,S),Le=c.create(be+$e*re);if(!c.isValid(Le))throw new Error("sign failed: invalid s");
let De=lc(Be,c.toBytes(Le));return Xe(De,H.signature,"result")}let X={zip215:Re(s,"zip215")};function V(S,R,N,G=X){Ct(G);let Q=Re(G,"context"),re=Re(G,"zip215"),te=re===void 0?!!X.zip215:re,be=H.signature;
S=Ft(Xe(S,be,"signature")),R=Xe(R,void 0,"message"),N=Ft(Xe(N,H.publicKey,"publicKey")),te!==void 0&&It(te,"zip215"),b(Uint8Array.of(),Q===void 0?Uint8Array.of():Xe(Q,void 0,"context"),!!o),o&&(R=o(R));
let Be=be/2,$e=S.subarray(0,Be),Le=cr(S.subarray(Be,be)),De,Je,We;try{De=r.fromBytes(N,te),Je=r.fromBytes($e,te),We=i.multiplyUnsafe(Le)}catch{return!1}if(!te&&De.isSmallOrder())return!1;let Et=O(Q,$e,
N,R);return Je.add(De.multiplyUnsafe(Et)).subtract(We).clearCofactor().is0()}let K=a.BYTES,H={secretKey:K,publicKey:K,signature:2*K,seed:K};function Z(S){return S=S===void 0?u(H.seed):S,Xe(S,H.seed,"s\
eed")}function Y(S){return gs(S)&&S.length===H.secretKey}function z(S,R){R!==void 0&&It(R,"zip215");try{return!!r.fromBytes(S,R===void 0?X.zip215:R)}catch{return!1}}let $={getExtendedPublicKey:k,randomSecretKey:Z,
isValidSecretKey:Y,isValidPublicKey:z,toMontgomery(S){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(S))},toMontgomerySecret(S){if(d===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return d(S)}};return Object.freeze(H),Object.freeze($),Object.freeze({keygen:jo(Z,v),getPublicKey:v,sign:_,verify:V,utils:$,Point:r,
lengths:H})}var en=BigInt(0),Nt=BigInt(1),Ko=BigInt(2);function Gl(r,e){return r+e-(e>>Nt<<Nt)}function vm(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function km(r){Ct(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Re(e,"randomBytes"),scalarMultBase:Re(e,"scalarMultBase")})}function Xl(r){let e=km(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?ws:i,l=c?255:448,u=vm(t),h=c?32:56,d=BigInt(c?9:5),m=BigInt(c?121665:39081),g=c?Ko**
BigInt(254):Ko**BigInt(447),p=c?BigInt(8)*(Ko**BigInt(251)-Nt):BigInt(4)*(Ko**BigInt(445)-Nt),b=g+p+Nt,y=S=>Ce(S,t),x=k(d);function k(S){return No(y(S),h)}function v(S){let R=Ft(Xe(S,h,"uCoordinate"));
return c&&(R[31]&=127),y(cr(R))}function O(S){return cr(s(Ft(Xe(S,h,"scalar"))))}let _=new Set(c?[en,Nt,t-Nt,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[en,Nt,t-Nt]);function X(S,R){let N=v(R);if(_.has(N))throw new Error("invalid private or public key received");let G=Z(
N,O(S));if(G===en)throw new Error("invalid private or public key received");return k(G)}function V(S){if(a===void 0)return X(S,x);let R=O(S);Jr("scalar",R,g,b);let N=y(a(R));if(N===en)throw new Error(
"invalid private or public key received");return k(N)}let K=V,H=X;function Z(S,R){Jr("u",S,en,t),Jr("scalar",R,g,b);let N=R,G=t+S,Q=Nt,re=en,te=S,be=Nt,Be=N^N>>Nt;for(let De=BigInt(l-1);De>=en;De--){let Je=Gl(
t,Be>>De);({x_2:Q,x_3:te}=u(Je,Q,te)),{x_2:re,x_3:be}=u(Je,re,be);let We=Q+re,Et=y(We*We),sr=Q-re,br=y(sr*sr),$r=Et-br,pn=te+be,mn=te-be,gn=y(mn*We),wn=y(pn*sr),yn=gn+wn,xn=gn-wn;te=y(yn*yn),be=y(G*y(
xn*xn)),Q=y(Et*br),re=y($r*(Et+y(m*$r)))}let $e=Gl(t,N);({x_2:Q,x_3:te}=u($e,Q,te)),{x_2:re,x_3:be}=u($e,re,be);let Le=o(re);return y(Q*Le)}let Y={secretKey:h,publicKey:h,seed:h},z=S=>(S=S===void 0?f(
h):S,Xe(S,Y.seed,"seed"),S),$={randomSecretKey:z};return Object.freeze(Y),Object.freeze($),Object.freeze({keygen:jo(z,K),getSharedSecret:H,getPublicKey:K,scalarMult:X,scalarMultBase:V,utils:$,GuBytes:x.
slice(),lengths:Y})}var Yl=BigInt(0),bc=BigInt(1),Zl=BigInt(2),Em=BigInt(3),Sm=BigInt(5),Am=BigInt(8),zo=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Om={p:zo,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:Am,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function eu(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=zo,a=r*r%o*r%o,c=Ht(a,Zl,o)*a%o,f=Ht(c,bc,o)*r%o,l=Ht(f,Sm,o)*f%o,u=Ht(l,e,o)*l%o,h=Ht(u,t,o)*u%o,d=Ht(h,n,o)*h%o,m=Ht(d,s,o)*d%o,g=Ht(m,s,o)*d%o,p=Ht(g,e,
o)*l%o;return{pow_p_5_8:Ht(p,Zl,o)*r%o,b2:a}}function vc(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var Jl=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Mm(r,e){
let t=zo,n=Ce(e*e*e,t),s=Ce(n*n*e,t),o=eu(r*s).pow_p_5_8,i=Ce(r*n*o,t),a=Ce(e*i*i,t),c=i,f=Ce(i*Jl,t),l=a===r,u=a===Ce(-r,t),h=a===Ce(-r*Jl,t);return l&&(i=c),(u||h)&&(i=f),Ul(i,t)&&(i=Ce(-i,t)),{isValid:l||
u,value:i}}var Es=Vl(Om,{uvRatio:Mm}),Ql=Es.Fp;function Tm(r){let{y:e}=r;return Ql.toBytes(Ql.div(bc+e,bc-e))}function Rm(r){let e=Es.Fp.BYTES;return _t(r,e),vc(Ua(r.subarray(0,e))).slice(0,e)}function _m(r){return Wl(Es,Ua,Object.assign({adjustScalarBytes:vc,toMontgomery:Tm,toMontgomerySecret:Rm,zip215:!0},r))}var tn=_m({});var tu=(()=>{let r=zo,e=t=>{let{pow_p_5_8:n,b2:s}=eu(t);return Ce(Ht(n,Em,r)*s,r)};return Xl({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:vc,scalarMultBase:t=>{let n=Ce(t,Es.Fn.ORDER);if(n===Yl)return Yl;
let s=Es.BASE.multiply(n);return Ce((s.Z+s.Y)*e(Ce(s.Z-s.Y,r)),r)}})})();var ru=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var Bm=vr("guildhall\0"),Lm=Ie("302e020100300506032b657004220420");function nu(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var Im=new Set([...ru,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(nu));function su(r){return Im.has(nu(r))}function kc(r){return St(Bm,Ie(r))}function fr(r){return Fe(bn(r))}var Ot=class{#e;#t;public;constructor(e=fr(32)){this.#e=Ie(e.trim());
let t=St(Lm,_t(this.#e,32));this.#t=Yr?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=Fe(n?Buffer.from(n,"base64url"):tn.getPublicKey(this.#e))}exportSeed(){
return Fe(this.#e)}sign(e){let t=kc(e);return Fe((this.#t&&Yr?.sign(null,t,this.#t))??tn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function wt(r,e,t){if(su(r))return!1;let[
n,s,o]=[Ie(r),kc(e),Ie(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return Yr?.verify(null,s,{key:i(),format:"jwk"},o)?!0:tn.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function Vo(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Ie(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!su(s)&&a.verify("E\
d25519",c,Ie(i),kc(o))},n=Yr?[]:await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||wt(...s))}function ht(r,e,{value:t,signature:n}){return wt(r,e(t),n)}function ou(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Wo=r=>r?`"${r}" `:"";function Ln(r,e=""){if(typeof r!="number")throw new TypeError(Wo(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Wo(e)+"expected integer >= 0, got "+r);return r}function iu(r,e=""){if(typeof r!="boolean")throw new TypeError(Wo(e)+"expected boolean, got type="+typeof r);return r}function Ss(r,e,t=""){if(ou(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Ln(
e,"length");let n=ou(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Wo(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Ec(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function au(r,e){Ss(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Sc(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function cu(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Cm(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function fu(r,e){return Cm((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var lu=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Hm=r=>r/2**32|0,Nm=r=>r>>>0;function uu(r,e,t,n){let s=Hm(t),o=Nm(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var Go=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Ln(e,"blockLen"),Ln(t,"outputLen"),Ln(n,"padOffset"),iu(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Sc(this.buffer)}update(e){Ec(this),Ss(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=Sc(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Ec(this),au(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),uu(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Ac(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Oc=Ac(new Uint32Array(8),Math.sqrt,-1516613119);var hu=Ac(new Int32Array(64),Math.cbrt,-366505483),Xo=new Int32Array(new ArrayBuffer(64)),Mc=!1;function Um(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Pm=new Int32Array(8);function du(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let b=e[d+1&15],y=e[d+14&15];m=(m+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+hu[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let b=e[g+1&15],y=e[g+14&15];p=(p+((b>>>7|b<<25)^(b>>>18|b<<14)^b>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+hu[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function Dm(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),du(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Um(i,a,o[a>>>2]);return i}function Fm(r,e,t,n){let s=!Mc,o=s?Xo:new Int32Array(16),i=s?Pm:new Int32Array(8);s&&(Mc=!0);try{return Dm(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Mc=!1)}}function jm(r,e){let t=r.outputLen;return cu(r,119,(n,s)=>Fm(n,s,e,t))}var Tc=class extends Go{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Xo[n]=e.getInt32(t,!1);du(this.S,Xo)}roundClean(){for(let e=0;e<16;e++)Xo[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Rc=class extends Tc{constructor(){super(
32,Oc)}};var pu=jm(fu(()=>new Rc,lu(1)),Oc);var qm=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function mu(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function $m(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!mu(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function Km(r){let e=$m(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function gu(r){
if(Ss(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var wu=r=>{let e=8-r.length/4;return pu(r)[0]>>e<<e};function yu(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!mu(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function zm(r,e){yu(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=wu(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function Vm(r,e){yu(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
wu(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function _c(r,e){let{words:t}=Km(r),n=Vm(t,e);return gu(n),n}function xu(r,e){return gu(r),zm(r,e).join(qm(e)?"\u3000":" ")}function bu(r,e){
try{_c(r,e)}catch{return!1}return!0}var As=Object.freeze(`abandon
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
`));var vu=12,Wm=4,Gm=/\u00ad|\u200c|\u200d|\u2060/g,In=class extends Error{name="PhraseError"},Gt=class r{#e;constructor(e){this.#e=Fe(e)}static random(e){return new r(bn(16).map((t,n)=>n<15?t:t&-2|Number(
e)))}static parse(e){let t=e.normalize("NFKD").replace(Gm,"").match(/[a-zA-Z]+/g)??[];if(t.length!==vu)throw new In(`a recovery phrase has ${vu} words, and this has ${t.length}`);let n=t.map((s,o)=>{let i=s.
toLowerCase(),a=As.find(c=>c===i||i.length>=Wm&&c.startsWith(i));if(!a)throw new In(`word ${o+1} is not one that a recovery phrase can have; check its spelling`);return a});if(!bu(n.join(" "),As))throw new In(
"a word of the recovery phrase is wrong, or two have changed places");return new r(_c(n.join(" "),As))}words(){return xu(Ie(this.#e),As)}get isAdded(){return Number.parseInt(this.#e.slice(-1),16)%2===
1}recovery(){return new Ot(A.recoverySeed(this.#e))}signing(e){return new Ot(A.signingSeed([this.#e,e]))}};var ku=T({first:E,signing:E,certificate:P(Dt),escrow:P(Wa)}),Xm={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity"},ft=class extends Error{failure;name="KeyError";constructor(e){super(Xm[e]),this.failure=e}};function Au(r){return kl(Ie(A.sealingKey(r.exportSeed())),
new Uint8Array(12))}function Eu(r,e,t){return{number:e,bytes:Au(t).encrypt(de(Va,r))}}function Su({bytes:r},e){try{return[tt(Va,Au(e).decrypt(r))]}catch{return[]}}var jt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new Ot(e.first),this.#t=e.signing===e.first?this.first:new Ot(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
Gt.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:tt(ku,Ie(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>Su(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new Ot(s.value):e.signing(0);if(!o)throw new ft(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new ft("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(A.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(A.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?Eu({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return Fe(de(ku,this.#e))}withRecovery(){if(this.certificate)throw new ft("OtherRecovery");return r.of(this.first,Gt.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new ft("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new ft("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new ft(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&A.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>Eu(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[]}}open(e){return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?Su(t,n):[]})}};var M={vaultNotes:1024,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,purgePositions:1024,
slowS:86400,entries:256,offers:256,pageOthers:64,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,handedRecords:32,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,
idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function st(r,e){return r.length<=e&&vr(r).length<=e}function Yo(r,e=kn){let t=e===kr?M.format1BodyBytes:M.bodyBytes;switch(r.kind){case"Message":return st(
r.content_type,M.labelBytes)&&r.body.length<=t;case"Create":return st(r.name,M.streamNameBytes)&&st(r.profile.name,M.labelBytes);case"Join":return st(r.profile.name,M.labelBytes);case"SetProfile":return st(
r.value.name,M.labelBytes);case"SetName":return st(r.value,M.labelBytes);case"Set":return Ym(r.value);case"Purge":return r.ranges.length<=M.purgeRanges;default:return!0}}function Ym(r){switch(r.kind){case"\
Name":return st(r.value,M.streamNameBytes);case"Topic":return st(r.value,M.valueBytes);case"Rule":return r.value.kind!=="SlowS"||r.value.value<=M.slowS;case"Key":return st(r.name,M.labelBytes)&&(r.value?.
length??0)<=M.valueBytes;default:return!0}}function Ou(r){let e=[...r].reduce((t,[n,s])=>t+vr(n).length+s.length,0);return r.size<=M.keys&&e<=M.keysBytes}var Zm=r=>Object.freeze(r());function Jm(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function Qm(r){if(!Jm(
r))throw new TypeError("Uint8Array expected")}function e0(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function t0(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function r0(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function n0(...r){return r0(...r)}var s0=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Mu=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),Bc=8192;function o0(r){let e=r.length;if(Mu!==void 0&&e>=12)return Mu.decode(
r);if(e<=Bc)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=Bc)t+=String.fromCharCode.apply(null,r.subarray(n,n+Bc));return t}function i0(r){if(t0(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=s0[r]-1;return{encode:t=>{Qm(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function a0(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return o0(i)},decode:o=>{e0("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var Cn=Zm(()=>n0(i0(6),a0("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var c0=T({group:E,tenure:I,hints:B(Qe),invites:B(pe(E,E))}),Tu=pe(ot,c0),f0=[1,2],Zo="guildhall:",Ru=4,l0={Scheme:`this is not an invite: an invite starts with "${Zo}"`,Damaged:"this invite is cut sho\
rt or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},Lr=class extends Error{failure;name="LinkError";constructor(e){
super(l0[e]),this.failure=e}};function _u(r){return Cn.encode(St(r,Ie(A.link(r)).subarray(0,Ru)))}function Bu(r){return Zo+_u(St(de(Tu,[r.last?2:1,r]),Ie(r.last??"")))}function Hn(r){if(!st(r,M.pasteBytes))
throw new Lr("TooLarge");let e=r.split(new RegExp(Zo,"i"));if(e.length<2)throw new Lr("Scheme");let t=(e.at(-1)??"").replace(/[^\w-]/g,""),s=Cn.decode(t.padEnd(4*Math.ceil(t.length/4),"A")).subarray(0,
Math.floor(t.length*6/8)),o=s.subarray(0,-Ru);if(o.length>0&&!f0.includes(o[0]??0)&&_u(o)===t)throw new Lr("Version");let i=u0(s);if(!i||!(Zo+t).startsWith(Bu(i)))throw new Lr("Damaged");if(i.hints.length>
M.hints||!i.hints.every(rn)||i.invites.length>M.entries)throw new Lr("TooLarge");return i}function u0(r){try{let e=new Bt(r),[t,n]=Tu.read(e);return{...n,last:t===1?null:E.read(e)}}catch{return null}}
function h0(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>M.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function rn({addresses:r}){return r.
length>=1&&r.length<=M.addresses&&r.every(h0)}var Os={request:500,tail:2e3},nn=[3e4,6e4],Lc=[6e4,12e4],sn=5e3,Qo=[1500,2e3],ei=5e3;function Xt(r){return 2e3<<Math.min(r,3)}function Ic(r,e=sn){return Math.min(20*2**Math.max(r-1,0),e)}function Cc(r,e){
return Math.floor(r*e/65536)}var Jo=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+Cc(t-e,this.random)}afterBackoff(e,t){return this.after([0,Ic(e,t)])}};var d0=6e4,p0=4,m0=500,ti=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(sn,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),d0)*i/100);this.grace=t===
"Home"?Math.min(s(20),ei):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(Qo):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Xt(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/p0),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=m0&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Os.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var g0=[6e5,66e4],Ms={brief:1e3,free:3,most:1e4};function ri(r,e,t){return{until:r.after(e),cause:t}}function Hc(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var ni=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,sn):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(Qo))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?nn:null;if(s==="Lied"&&(l=g0),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.
streak,d=u>0&&e.now<a+Ms.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=Ms.free&&e.now>h+Ms.most&&(l??=nn)}o==="Home"&&l&&(this.detour=ri(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+ei];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(Lc)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=ri(e,nn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?Os.tail:Os.request,u=typeof o?.cause=="object"?o.cause.now+Cc(l,o.cause.random):0,h=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Xt(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(Lc)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:Xt(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var w0=1e3,si=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new Jo(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new ni)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-Ms.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new ti(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[Hc(t.detour,s),Hc(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+w0,regular:e.after(nn)}}leave(e,t){this.away=ri(e,nn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:Xt(s.search.rounds)}))}};var Nc=2**31-1;function Ir(r,e){return Nn(new Promise(()=>{}),r,e).then(()=>{})}function Nn(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),Nc),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function Mt(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await Nn(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function Ue(){return new AbortController().signal}function Un(r,e){return Ic(r,e)*Math.random()}async function oi(r,e,t){for(let n=-1/0;r()>
n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await Ir(s,t)}}var ii=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new si(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Nc))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};var Iu=2n**40n-1n;function me(r){return r&Iu}function je(r,e){return(BigInt(r.loss)<<40n)+e}var Uc=r=>r-me(r),Lu=r=>r.every((e,t)=>e>(r[t-1]??-1n)),on=class r{losses;base;static PLAIN=new r([],0n);constructor(e,t){
this.losses=e,this.base=t}fits(e){return Lu([...this.losses.map(Uc),this.base])&&Lu([0n,...this.losses.map(me),e])}runs(){let e=[...this.losses,this.base+Iu];return e.map((t,n)=>({start:Uc(t)+me(e[n-1]??
0n),end:t}))}position(e){return Uc(this.losses.find(t=>e<me(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?me(e>t.start?e:t.start):e}has(e){return this.runs().some(({start:t,
end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(this.index(e))}keptBefore(e){
return this.survivors({start:0n,end:e}).at(-1)?.end??0n}parting(e){return[0n,...this.losses,...e.losses].map(me).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==e.position(n))??null}};function Dc(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function y0(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function Cu(r){return Dc(r).map(e=>e?{kind:"Salt",value:fr(16)}:null)}var Fc=r=>r?.kind==="Hash";function jc({annex:r}){return r.covers.some(Fc)}function Hu(r){
let[{covers:e},t]=[r.annex,jc(r)],n=r.version>=it?Dc(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||Fc(o)===t);return n.length===e.length&&e.every(s)}function Nu(r,e){return e.kind==="Salt"?["",{kind:"\
Hash",value:A.text([e.value,r])}]:[r,e]}function Uu(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[Dc(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=Nu(n,t[s]))}),
{...r,content:y0(r.content,e),annex:{...r.annex,covers:t}}}function Pc(r,e){if(!e)return[r,null];let[t,n]=Nu(r,e.cover);return[t,{...e,cover:n}]}function ai(r){let[e,t]=Pc(r.profile.name,r.naming);return{
...r,profile:{...r.profile,name:e},naming:t}}function ci(r){let[e,t]=Pc(r.name,r.namings[0]),[n,s]=Pc(r.topic,r.namings[1]);return A.settings({...r,name:e,topic:n,namings:[t,s]})}function an(...r){return!r.
some(e=>Fc(e?.cover))}function qc(r,e){return r.kind==="Retract"?me(r.position)===e:r.kind==="Purge"&&r.ranges.some(({start:t,end:n})=>me(t)===e&&n===t+1n)}function lr(r,e,t){let n=t.content.kind==="Create"&&e!==r;return A.entry({...Uu(t),group:r,stream:n?at:e})}function Kc(r,e){let t=A.circle(lr(r,at,e));return e.version<it||e.content.kind!=="Create"?t:
`${t.slice(0,-8)}${$c}${e.content.history==="Full"?"01":"00"}`}function Pn(r,{stream:e,entry:t}){return A.signedEntry([lr(r,e,t),t.signature])}function fi(r){return A.author([r.author,A.salt(r.salt)])}
var li=2**32-1;function Dn({kind:r}){return["Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function x0(r){return Dn(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function Ts(r){
return r.kind==="Set"&&r.value.kind==="History"&&r.value.value==="SinceJoin"}function Du(r){return fr(8)+Fe(de(U,r))}function Fu({version:r,content:e,salt:t}){return r>=it&&Ts(e)?tt(U,Ie(t.slice(16))):
0n}function ju(r,e,t,n,s,o={...as,turn:x0(n)},i=fr(16)){let a={version:kn,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:Cu(n)}};return{stream:t,entry:{...a,signature:r.sign(lr(e,t,a))}}}
function ui({kind:r}){return r==="Message"||r==="Seal"?r:r==="Retract"||r==="Purge"||r==="Expire"?"Purge":"State"}function Rs({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Clo\
se","Home","Loss","Certify"].includes(r)}function qu(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function Cr({author:r,
content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function b0({version:r,content:e,annex:t}){let{kind:n}=e;return t.turn!==null!==(r>=it&&Dn(e))||r<
it&&["Home","SetName","SetHome","Loss","Certify","PauseInvite","RateInvite"].includes(n)||r<it&&n==="Set"&&e.value.kind==="Rule"?!1:!(r===kr?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(
n)}function v0({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<it||Rs(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function Pu(r){return r.length>
0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function $u(r,e,t){let{content:n,deadline:s}=e;if(!b0(e)||!Hu(e)||!v0(e)||!Yo(n,e.version)||s<t.time||s>t.time+M.deadlineS)return!1;if(n.kind===
"Purge"){let o=n.ranges.map(({start:i,end:a})=>({start:me(i),end:me(a)}));return Pu(n.ranges)&&Pu(o)}return n.kind==="Create"?t.position===0n&&(t.stream===r||t.stream===Kc(r,e)):n.kind!=="Add"||t.stream!==
r}var $c="676833";function Ku(r){return r.endsWith(`${$c}00`)?"SinceJoin":r.endsWith(`${$c}01`)?"Full":null}var hi=2n**64n-1n;function ur(r){return{kind:"Before",end:hi,count:r}}function zu(r){return{kind:"MessagesBefore",start:0n,end:hi,count:r}}function _s({kind:r}){return r==="From"||r==="MessagesFrom"}function Bs({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function zc(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:t}function Fn(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,
o]=[zc(r,n),BigInt(Math.min(r.count,M.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.end};let i=_s(r)?s.start:s.end;return o===0n||
s.end<s.start?{start:i,end:i}:s}function Vu(r,e,t){let n=Math.min(r.count,M.slots);return e-t>=n+M.pageOthers?0:Math.max(n-t,0)}function di(r){return 1n<<BigInt(r)}function Wu({level:r,start:e}){return e+di(r)}function k0(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%di(s+1)===0n&&n+di(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
di(s)}return t}var Yt=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?Wu(e):0n}root(){let e=at;for(let t of this.peaks)e=t.root??=A.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:A.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=k0(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(Wu).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function Gu(r,e,{position:t,peaks:n,...s}){let o=Yt.EMPTY.fill(t,n);return w(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function Ls(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function dt(r){return{stream:r.stream,position:r.position,id:A.commit(r)}}function Zt(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function cn(r){return r.tenure+(r.class==="\
Seal"?1:0)}function Xu(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=A.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:cn(e),time:i}}function Is(r,e,t,n){return w(
t&&t.root()===e.tree,"Link.Peaks"),w(A.state(n)===e.state,"Link.Roots"),Xu(r,e,t,n)}function Yu(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(e.end-1n,t):null;w(
o,"Link.Peaks");let i=Ju(r.roots,s);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(w(n.value.time>=r.time,"Link.Time"),Is(r.group,n.value,o,i))}function Zu(r,e){w(e.time>=r.
time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";w(!o||jc(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?ui(e.entry.content):"Message",a=i==="Message"||i==="Purge",c=o?e.changes:
[];w(i!=="Message"||c.length===0,"Link.Roots");let f=Ju(r.roots,c),l={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.tenure:r.tenure,
time:e.time,class:i,messages:r.messages+(a&&r.messages<2n**64n-1n?1n:0n),state:A.state(f),author:o?fi(e.entry):e.author,entry:o?Pn(t,{stream:n,entry:e.entry}):e.entry};return{header:l,tip:Xu(t,l,s,f)}}
var E0=["Settings","Roster","Bans","Invites"];function Ju(r,e){let t=r,n=-1;for(let s of e){let o=E0.indexOf(s.kind),i=S0(t,s);w(o>n&&A.state(i)!==A.state(t),"Link.Roots"),[t,n]=[i,o]}return t}function S0(r,e){
switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{...r,invites:e.value}}}function Qu(r){return r}function pi(r,e,t=A.statement){let n=r.tenures[e.value.tenure];return w(n,"Tenure"),w(e.value.group===r.group&&ht(n.key,t,e),"Signature"),e}function mi(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&ht(t,A.flatStatement,e);return pi(r,e,n?A.flatStatement:A.statement)}function Tt(r,e,t){w(t.value.tenure===r.current.number,"Tenure");let n=pi(r,t);return w(n.value.request===e,"\
OtherRequest"),n}function eh(r,e,t){w(t.kind==="Verdicts","Shape");let n=Tt(r,A.submit(e),t.value),{verdicts:s}=n.value;w(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Ar(c.value);w(c?.kind==="Committed","Shape");let f=c.value;w(f.stream===i.stream&&f.entry===Pn(r.group,i),"Receipt"),w(f.class===ui(i.entry.content)&&f.author===fi(i.entry),"Re\
ceipt");let l=r.tenures[f.tenure];return w(l,"Receipt"),{...dt(f),position:je(l,f.position)}});return{statement:n,results:o}}function gi(r,e,t){w(t.kind==="Verdicts","Shape");let n=Tt(r,A.ask(e),t.value),
{heads:s,verdicts:o}=n.value,[i]=o;return w(s.length===0&&o.length===1,"Shape"),w(i?.kind==="Refused"||i?.kind==="Handoff","Shape"),{statement:n,verdict:i}}function wi(r,e,t){w(t.kind==="Verdicts","Sh\
ape");let n=Tt(r,A.ask(e),t.value);return w(n.value.verdicts.length===0,"Shape"),{statement:n}}function hr({value:r}){let e=r.verdicts.flatMap(t=>t.kind==="Committed"?[dt(t.value)]:[]);return[...r.heads,
...e]}function th(r,e,t){w(t.kind==="Verdicts","Shape");let n=Tt(r,A.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];w(s.length===0&&o.length===1,"Shape"),w(i.kind==="Own"&&a?.kind===
"Own","Shape");let[c,f]=[a.value,i.from+BigInt(M.ownSlots)];return w(c.every(([l],u)=>l>(c[u-1]?.[0]??i.from-1n)&&l<f),"Shape"),{statement:n,own:c}}var fe=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},Ye=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},Jt=class extends Error{constructor(){super("its chain is older than the one asked for")}},A0={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, or purge over 1,024 a day that are older than 7 days",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"the invite has admitted all that it may for \
now; try again in a minute",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},he=class extends Error{refusal;name="Refused";constructor(e){super(
A0[e]??`the group's authority refused: ${e}`),this.refusal=e}},Hr=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in, you need an invite to it")}};
function Qt(r,e){if(e==="NotMember")return new Hr;let t=new he(e);return e==="DeadlinePassed"||e==="Unsettled"?new Rt([r],t):t}var lt=class extends Error{problem;name="Declined";constructor(e){super(`\
the server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},yt=class extends Error{version;name="Incompatible";constructor(e){super(`the ser\
ver speaks wire version ${e}, and this program version ${ns}; `+(e<ns?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},O0=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function qn(r){let e=r.kind==="BadRequest"&&O0.exec(r.value)?.[2];return e?new yt(Number(e)):new lt(r)}var Ut=class extends Error{name="Full";constructor(){super("the server is full; ask its operator \
for more room")}},xt=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a backup or lost two disks, and may lack part of its history, so tryi\
ng again will not help until it is reopened; ask its operator or its owner")}},Rt=class extends Error{entries;name="OutcomeUnknown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),
this.entries=e}},Pe=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Nr=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},jn=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function Ur(r){return r.map(({cause:e})=>e)}function bt(r,e){
return r instanceof lt&&r.problem.kind===e}function yi(r){let[e]=Ur(r),t=n=>[_e,jn,Nr].some(s=>n instanceof s)||n instanceof he&&n.refusal==="WrongHome";return Ur(r).some(t)?"Lied":e instanceof lt&&e.
problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:e instanceof Jt||bt(e,"UnknownGroup")?"Behind":e instanceof yt||e instanceof lt&&!bt(e,"Unavailable")?"Declined":r.some(n=>n instanceof Ye&&n.wasHeard)?
"Unavailable":"Unreachable"}function xi(r,e=[]){return Ur(e).some(t=>bt(t,"Stopped"))?new xt:Ur(e).some(t=>bt(t,"Full"))?new Ut:Vc(r)??new fe(r)}function Vc(r){let e=Ur(r).filter(t=>!bt(t,"UnknownGrou\
p"));return e.every(t=>t instanceof yt)?e.at(-1):void 0}function Wc({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function rh(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?Wc(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Pe(o.evidence)}var sh=T({commits:U,messages:U});function pr(r){return{commits:r,messages:r}}function oh(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>me(c)===me(a)?c+1n:a,i);switch(e){case"Full":return{commits:n,messages:dr(
n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:dr(i,o(r.messages))}}}}function ih(r,e){return e&&
r!=="Full"?"Messages":"Full"}function ah(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function Gc({commits:r,messages:e},t){return{commits:vt(r,t),messages:vt(e,t)}}function ch({
commits:r,messages:e},t){return{commits:dr(r,t),messages:dr(e,t)}}function Xc(r,e){return typeof r=="bigint"?vt(r,e):r&&Gc(r,e)}function fh(r,e){return typeof r=="bigint"?e.renumbered(r):r&&{commits:e.
renumbered(r.commits),messages:e.renumbered(r.messages)}}function Yc(r,e,t){return nh(e,r)?t:nh(t,r)||M0(e,r)?e:lh(e,t)}function nh(r,e){return typeof r!="object"||typeof e!="object"?r===e:r.commits===
e.commits&&r.messages===e.messages}function M0(r,e){if(r===void 0||e===void 0)return typeof e=="object";let t=n=>typeof n=="bigint"?pr(n):n;return t(r).commits<t(e).commits||t(r).messages<t(e).messages}
function lh(r,e){return r===void 0||e===void 0?r??e:typeof r=="bigint"?typeof e=="bigint"?dr(r,e):lh(e,r):typeof e=="bigint"?r.messages>e?r:e:{commits:dr(r.commits,e.commits),messages:dr(r.messages,e.
messages)}}function vt(r,e){return r<e?r:e}function dr(r,e){return r>e?r:e}var T0=1024,Cs=class{streams=new Map;left=new Map;get isResumed(){return this.streams.size+this.left.size>0}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){
if(t===this.progress(e)||(this.left.delete(e),typeof t=="object"?this.streams.set(e,t):this.streams.delete(e),typeof t!="bigint"))return;this.left.set(e,t);let[n]=this.left.keys();n&&this.left.size>T0&&
this.left.delete(n)}saved(){return{cursors:[...this.streams],left:[...this.left]}}},Zc=class extends Cs{kept;constructor(e){super(),this.kept=e;let{cursors:t,left:n}=e.saved();for(let[s,o]of[...n,...t])
this.set(s,o)}move(e,t){this.kept.set(e,Yc(this.progress(e),this.kept.progress(e),t)),this.set(e,t)}},$n=class{kept=new Cs;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.isCleared=
!1,this.session=new Zc(this.kept),this.session}clear(){[this.kept,this.isCleared]=[new Cs,!0]}rewind(e,t){this.rewinds.set(e,vt(t,this.rewinds.get(e)??t));for(let n of[this.kept,this.session])n?.set(e,
Xc(n.progress(e),t))}merge({cursors:e,left:t}){if(this.isCleared)return;let{kept:n}=this;for(let[s,o]of[...t,...e]){let i=this.rewinds.get(s);n.set(s,Yc(void 0,n.progress(s),i===void 0?o:Xc(o,i)))}}saved(){
return{...this.kept.saved(),isResumed:this.kept.isResumed}}};var R0=8;function Jc(r){return r.kind==="Loss"&&r.value.order===null}function uh(r,e){if(w(e.kind!=="Genesis","Chain.Link"),e.kind==="Handoff")return _0(r,e);if(e.kind==="Loss")return B0(r,e);if(e.kind===
"Amendment")return L0(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>ht(s.owner_key,A.ownerChange,t)&&wt(o.key,A.witness(t),n);return{named:t.value,holds:a,owner:i,
provisions:{...s,owner_key:i}}}function _0({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.value,{server:a,tenure:c}=o.value;w(c===e.length,"Chain.Link");let f=()=>ht(
r.owner_key,A.order,o)&&ht(a,A.succession,n)&&wt(t.key,A.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,
standby:l}}}function B0({group:r,last:e,lastStrong:t,provisions:n,tenures:s,current:o},i){let{tenure:a,server:c,key:f,number:l,copied:u,order:h,entrustment:d}=i.value;if(w(a===s.length&&l>o.loss&&l<=o.
loss+R0,"Chain.Link"),h){let b={version:Er,group:r,after:t,server:c,overrules:h.value.overrules},y=d!==null||n.standby===c||s.some(x=>x.server===c);w(y&&A.lossOrder(h.value)===A.lossOrder(b),"Chain.Li\
nk")}else w(n.has_standing_order&&!n.standby&&o.server===c,"Chain.Link");let m={version:Er,group:r,previous:e,tenure:a,server:c},g=()=>ht(c,A.loss,i)&&(!h||ht(n.owner_key,A.lossOrder,h))&&(d===null||wt(
o.key,A.entrustment(m),d)),p={server:c,key:f,loss:l,copied:u};return{named:i.value,holds:g,begins:p,provisions:{...n,standby:null}}}function L0({provisions:r,current:e},{amendment:t,consent:n,witness:s}){
let{change:o}=t.value,i=o.kind==="Standby"?o.value:null;w(i===null==(n===null),"Chain.Link");let a=()=>ht(r.owner_key,A.amendment,t)&&wt(e.key,A.amendmentWitness([t,n]),s)&&(i===null||n===null||wt(i,A.
consent(t),n)),c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}var I0=2,Kn=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){w(t.length<=M.records,"Chain.TooLong");let[n,...s]=t;w(n?.kind==="Genesis"&&A.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===I0,standby:null};w(c===Er||u.has_standing_order,"Chain.Version");let h={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[h],h,
[e]).extend(s,[()=>ht(f,A.charter,o)&&wt(l,A.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return w(n<=(t?.records.length??0),"Chain.Link"),t?(w(n+s.length<=M.records,"Chain.TooLong"),w(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof _e)return null;
throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.
kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=de(Or,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.
hashes.findIndex((i,a)=>i!==(e.hashes[a]??i));if(t<0)return e.records.length>this.records.length?"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Jc));if(!n&&e.overrules(this,t))return"\
Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}get lastStrong(){return this.hashes[this.records.
map(Jc).lastIndexOf(!1)]??this.group}overrules(e,t){let s=this.records.map(o=>o.kind==="Loss"?o.value.order?.value.overrules:null).lastIndexOf(e.lastStrong);return s>=t&&this.upTo(s).provisions.owner_key===
e.provisions.owner_key}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>A.record(o)!==n[i]);return s<0?null:e+s}upTo(e){let t=r.verify(this.group,
this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>s.link(o,t),this);return w(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,
holds:s,begins:o,owner:i=this.owner,provisions:a}=uh(this,e);w(n.group===this.group&&n.previous===this.last,"Chain.Link"),w(n.version===Er,"Chain.Version"),t.push(s);let c=A.record(e),f=o?{...o,number:this.
tenures.length,owner:i,record:c}:this.current,l=o?[...this.tenures,f]:this.tenures,[u,h]=[[...this.records,e],[...this.hashes,c]];return new r(this.group,u,i,a,l,f,h)}};function hh(r){let{hint:e,name:t,
web:n}=r.value;return rn(e)&&st(t,M.labelBytes)&&st(n??"",M.addressBytes)&&ht(e.server,A.card,r)?r:null}var dh="/v1/client",bi=class extends Error{};function C0(r){let{value:e,additions:t}=Vf(ol,r),n=t.get(Eo);try{return n?{...e,staples:tt(ll,n)}:e}catch{return e}}async function*ph(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new Bt(H0(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),w(s<=M.frameBytes,"Malformed")):(yield C0(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function H0(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var Qc={first:350,margin:100,page:1e4},fn=M.statusPeriodMs*1.5,vi=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?Qc.page-fn:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,Qc.margin):Qc.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},ki=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+M.firstStatusMs)},[f,l]=[0,!1];try{let u=ph(e.call({...t,connected:c}),d=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(d)}),h=async(d,m,g)=>{let p=performance.now()+d+fn-M.statusPeriodMs,b=()=>Math.max(p,this.heardAt+fn),y=async k=>{for(let v=-1;v!==f;await g(k))
await Mt(O=>[oi(b,()=>o.timeoutMs(),O),m(O)],1/0,k),v=f},x=await Mt(k=>[u.next(),y(k)],1/0,t.signal);if(!x)throw new Error("the tail fell silent");return x.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw qn(d.value);if(l=!s?.(d,i)&&d.kind!=="Status",l)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new Ye(i,u,f>0)}}};var mh={bytesPerSecond:16e3,mostSeconds:4},N0=256,zn=class extends Error{},Ei=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=N0&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new Hs(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},Hs=class r{transport;server;addresses;isCrowded;path=new vi;preferred;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s,this.preferred=
Math.floor(Math.random()*n.length)}at(e){return new r(this.transport,this.server,[e])}avoid(e){this.addresses[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.addresses.length)}disconnect(e=this.
addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){let n=t.wanted?[de(pe(ot,rt),[Eo,de(fl,t.wanted)])]:[],s=St(Uint8Array.of(ns),de(al,e),...n),o=new Set,i=async a=>{
for(let c=performance.now()+gh(s);;c=performance.now())await this.untilSilent(o,()=>c+fn,t,a),t.silent?.()};try{return await Mt(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),
t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,h=0;;){let m=[...this.addresses.slice(this.
preferred),...this.addresses.slice(0,this.preferred)].find(y=>!l.has(y)&&![...t].some(({address:x})=>x===y)),g;if(m!==void 0){let y=((o.rtt?M.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),x=c?1/0:this.
isCrowded&&!f||a==="history"?fn:y-o.timeoutMs(),k=performance.now()+gh(e)+x,v=new ki(o,this.transport,{server:i,address:m,lane:a,body:e},n,k);t.add(v),g=v}else if(t.size>0)l.clear(),g={dueAt:performance.
now()+Un(++h,2*M.statusPeriodMs),isLate:!1};else throw new fe([...l.values()]);let p=y=>this.untilSilent(t,()=>g.dueAt,n,y),b=await Mt(y=>[...[...t].map(x=>x.outcome.then(()=>x)),p(y)],1/0,s);if(b){let y=await b.
outcome;if(t.delete(b),!(y instanceof Ye))return this.win(y,t);if(this.avoid(b.address),l.set(b.address,y),c&&y.wasHeard||y.cause instanceof bi)throw new fe([...l.values()])}else m!==void 0&&([g.isLate,
u]=[!0,u+1],this.avoid(m))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.max(c+fn,this.transport.inLineUntil?.(this.server,a)??0);return oi(()=>Math.max(t(),...[...e].map(o)),()=>this.
path.timeoutMs(n),s)}win(e,t){this.preferred=this.addresses.indexOf(e.address);for(let{own:n,address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(
new zn);this.disconnect([s])}return e}};function gh({length:r}){return Math.min(Math.floor(r/mh.bytesPerSecond),mh.mostSeconds)*1e3}function Si(r){if(r.kind==="Problem")throw qn(r.value);return r}async function er(r,e,t,n){
let s="Silent",o=()=>{s="Waiting"};try{return await Mt(a=>[r({signal:a,isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new Ye(`${n?.addresses}`,"no answer")]}}catch(i){
let a=i instanceof fe?i.errors:[new Ye(`${n?.addresses}`,i)];return{outcome:a.some(({cause:f})=>bt(f,"Busy")||bt(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var wh=32,U0=200n,mr=2n**64n-1n,Ns=T({stream:E,position:U,id:E,tenure:I}),Ai=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-M.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===mr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+U0);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var P0=256,D0=65536,ef=4096,xh=T({record:E,position:U}),F0=T({place:xh,time:I,addressed:Lt,bytes:I}),bh=T({numberings:B(pe(E,T({losses:B(U),base:U}))),aside:B(pe(xh,Ns)),own:B(F0)});function vh(r,e){return(r.
current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}var Oi=({addressed:r})=>r.entry.content.kind==="Message",Us=({addressed:r,position:e})=>`${r.stream} ${e}`,tr=({addressed:r,place:e})=>Us(
{addressed:r,position:e.position});function j0(r,e){return r.kind==="Purge"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind==="Expire"&&e<r.before}var Mi=class{numberings=new Map;aside=[];own=[];dropped=new Set;numbering(e){
return this.numberings.get(e)??on.PLAIN}noteOwn(e,t,n,s){this.keep({place:{record:e,position:t},time:n,addressed:s,bytes:de(Lt,s).length})}keep(e){let{stream:t,entry:n}=e.addressed;this.drop(o=>o.addressed.
entry.signature===n.signature&&tr(o)!==tr(e)),this.own=this.own.filter(o=>tr(o)!==tr(e)),this.forgetPurged(t,n.content),this.own.push(e);let s=this.own.reduce((o,i)=>o+i.bytes,0);for(;this.own.length>
P0||s>D0;)s-=this.own.splice(Math.max(this.own.findIndex(Oi),0),1)[0]?.bytes??0}drop(e){for(let t of this.own.filter(e))this.dropped.add(tr(t));this.own=this.own.filter(t=>!e(t));for(let t of[...this.
dropped].slice(0,-ef))this.dropped.delete(t)}noteJoins(e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let i=n.find(({state:a})=>a.head.stream===o.stream);i&&this.noteOwn(e.current.
record,i.numbering.position(i.member.joined),i.member.joined_at,o)}}notePurges(e){for(let{stream:t,entry:n}of e)n&&this.forgetPurged(t,n.content)}forgetPurged(e,t){["Purge","Retract","Expire"].includes(
t.kind)&&this.drop(n=>Oi(n)&&n.addressed.stream===e&&j0(t,n.place.position))}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.record,position:je(s,n.position)},n])}
this.aside=this.aside.slice(-ef)}follow(e,t,n){let s=this.aside.filter(([c,f])=>f.stream===t&&yh(c,e,n));s.length>0&&(this.aside=this.aside.filter(c=>!s.includes(c)));let o=this.numbering(t),i=o.parting(
n);n.base>0n?this.numberings.set(t,n):this.numberings.delete(t);let a=i!==null&&n.position(i)-i<=o.base?n.position(i):null;return{survivors:s.map(([,c])=>c),rewind:a}}lost(e){return this.own.flatMap(({
place:n,time:s,addressed:o})=>{if(e.continues(n.record))return[];let i=this.numbering(o.stream),a=!e.has(n.record)||i.base===je(e.current,0n),c=e.tenures.slice(e.tenures.findIndex(({record:l})=>l===n.
record)+1);return(a?!yh(n,e,i):c.some(({copied:l})=>l!==null&&l<=s))?[{position:n.position,time:s,addressed:o,isCertain:a}]:[]}).sort((n,s)=>Number(Oi(n))-Number(Oi(s)))}find(e,t){return this.lost(e).
find(n=>Us(n)===Us(t))}dismiss(e){this.drop(t=>tr(t)===Us(e))}replace(e,t){this.own=this.own.map(n=>tr(n)===Us(e)?{...n,addressed:t}:n)}saved(){return{numberings:[...this.numberings],aside:this.aside,
own:this.own}}merge({numberings:e,aside:t,own:n}){for(let[a,{losses:c,base:f}]of e)f>this.numbering(a).base&&this.numberings.set(a,new on(c,f));let s=new Set(this.aside.map(([,{id:a}])=>a));this.aside=
[...this.aside,...t.filter(([,{id:a}])=>!s.has(a))].slice(-ef);let o=new Map(this.own.map(a=>[tr(a),a.addressed.entry.deadline])),i=a=>a.addressed.entry.deadline>(o.get(tr(a))??-1);for(let a of n)i(a)&&
!this.dropped.has(tr(a))&&this.keep(a);this.own.sort((a,c)=>a.time-c.time)}};function yh({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var q0=5e3,Ti=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null}){[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.
wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[tf(s),s]));this.hints=[...n.values()].slice(0,M.hints),this.changed()}get card(){
return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,
records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){
return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),e.card);let s=this.chain?.contest(n.chain);
if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new Jt;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(
n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&rn(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new Nr(n.evidence)}merged(e){try{return Kn.merge(this.group,this.
chain,e)}catch(t){throw t instanceof _e&&["Chain.Link","Chain.Conflict"].includes(t.failure)&&this.hasChangedBranch?new Error("its chain continues a branch that has been left"):t}}take(e,t){this.hasChangedBranch||=
this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),s&&vh(s,e)&&(this.
breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.
serial??-1n)){let i=hh(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>tf(t)===tf(e))?this.hints:[...this.hints.slice(0,M.
hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){
let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,M.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,
...i,tenure:o,hints:n,certificate:t.credential},c=A.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(A.lookup,a)}),this.signedLookup.lookup}async locate(){let{
home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.sourceLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw xi(t)}sourceLinks(){return this.sources().
map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.
held},s=Si((await e.call(n,t)).first);if(w(s.kind==="Chain","Shape"),this.learn(s.value,e.server),!this.usable)throw new Jt}async askOnce(e){let t=Math.min(q0,this.user.timeLimitMs),{errors:n}=await er(
({signal:s})=>this.ask(e,{signal:s}),t,Ue(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function tf({server:r,addresses:e}){return`${r}@${e}`}async function gr(r,e,t,n){let s="no answer",o=async a=>{for(let c=1;;c++){let{first:f}=await r.call(e,{signal:a});if(f.kind===t)return f;if(s=f.kind==="Problem"?qn(f.value):new _e("Shape"),f.kind!=="\
Problem"||f.value.kind!=="Busy")return null;await Ir(Math.min(f.value.retry_after_ms,sn)+Un(c),a)}},i=await Mt(a=>[o(a)],n,Ue());if(i)return i;throw s instanceof lt||s instanceof yt?s:new fe([new Ye(r.
addresses.join(),s)])}var rf=2e3;async function $0({user:r,directory:e}){let{key:t,timeLimitMs:n}=r,[s,o,{group:i}]=[t.certificate?.recovery,e.authority,e];if(!s||!o||!r.protectsOwnership||e.chain?.provisions.owner_key===s)
return;let a=await gr(o,{kind:"Chain",group:i,...e.held},"Chain",n),c=e.learn(a.value,o.server);if(c.provisions.owner_key!==t.public)return;let f={kind:"OwnerKey",value:s},l=t.first.signed(A.amendment,
{version:Er,group:i,previous:c.last,change:f}),u=await gr(o,{kind:"Amend",value:l},"Chain",n);if(e.learn(u.value,o.server).provisions.owner_key===t.public)throw new he("StaleChain")}async function nf(r,{
streams:[e]}){!e||!r.user.key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:Ue()}),e.member.role==="Owner"&&await $0(r))}async function kh(r,e){r.user.key.certificate&&
await Mt(()=>[nf(r,e).catch(()=>{})],rf,Ue())}var Ri="ff".repeat(32);function Ps(r){return BigInt(`0x${r}`)}function Eh(r){return r===Ri?null:(Ps(r)+1n).toString(16).padStart(64,"0")}function Vn(r,e,t,n,s=o=>o){let[o,i]=[Ps(n.first),Ps(n.last)],a=A.
mapLeaf(r),c=[],f=0;function l(u,h){let d=e[f++];if(!d)return null;switch(d.kind){case"Empty":return at;case"Pruned":return u<=i&&h>=o?null:d.value;case"Leaf":{let m=Ps(A.mapPath(d.key));return m<u||m>
h?null:(m>=o&&m<=i&&c.push([d.key,d.value]),a([d.key,s(d.value)]))}case"Branch":{if(u===h)return null;let m=(u+h)/2n,g=l(u,m),p=g&&l(m+1n,h);return g&&p&&A.mapBranch([g,p])}}}return l(0n,Ps(Ri))===t&&
f===e.length?c:null}function Sh(r,e,t,n){let{operation:s}=e;w(n.kind==="Listing"&&s.kind==="List","Shape");let o=Tt(r,A.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=dt(a);w(i.length===1&&
Zt(u,i[0])&&u.stream===s.stream,"Head"),w(A.state(c)===a.state,"Link.Roots"),w(l.kind===t,"Shape");let h={first:s.from,last:f},d=l.kind==="Roster"?K0(Vn(zr,l.value,c.roster,h,ai)):l.kind==="Bans"?Vn(U,
l.value,c.bans,h):Vn(lo,l.value,c.invites,h);return w(d,"Rows"),w(d.length>0||f===Ri,"Range"),{statement:o,head:u,rows:d,next:Eh(f)}}function K0(r){return r?.every(([,e])=>an(e.naming))?r:null}function Ah(r){return r.kind==="Verdicts"&&r.value.value.verdicts[0]?.kind==="Offers"}function Oh(r,e,t){w(t.kind==="Verdicts","Shape");let n=Tt(r,A.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},
[a]]=[e,o];w(s.length===0&&o.length===1,"Shape"),w(i.kind==="Offers"&&a?.kind==="Offers","Shape");let c=a.value,f=({circle:l,name:u},h)=>l>(c[h-1]?.circle??i.after)&&st(u,M.streamNameBytes);return w(c.
every(f),"Shape"),{statement:n,offers:c,next:c[M.offers-1]?.circle??null}}function Mh(r,e,t){w(t.kind==="Verdicts","Shape");let n=Tt(r,A.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];w(s.length===0&&o.length===1,"Shape"),w(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(w(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),w(wt(l.author,lr(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}var z0={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function _i(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
it};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[z0[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||Cr(e)===r.heir)?{...r,heir:null}:r}function V0(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function sf(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+me(n)-me(t),0n)>M.purgePositions}function Bi(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function Th(r,e,t){return r.closed&&V0(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&sf(e)?"Guarded":null}var W0=4096,Li=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(w(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Rh({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function _h(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var Ii=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},member:{floor:s,joined:o},page:i}){let[a,c]=[i[0],i.
at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new Li(f?.retentionS,"Entry"),
h=new Li(f?.isFull,"Membership"),d=f?.root;for(let g of i){let[p,b]=[g.entry?.content,Rh(g)];if(p?.kind==="Create")for(let x of[u,h])x.set(void 0);h.claim(_h(d,b)),b&&h.set(b.isFull),p?.kind==="Set"&&
p.value.kind==="RetentionS"&&u.set(p.value.value),p?.kind==="Expire"&&u.claim(p.retention_s),d=g.settingsRoot,d===t.roots.settings&&(u.claim(n.retention_s),h.claim(n.full_since!==null)),g.index===o&&o>
0n&&h.claim(s<o);let y=this.edges.get(g.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(_h(d,y?.next))}this.edges.size>=W0&&this.edges.clear();let m=Rh(a);this.edges.set(a.header.previous,{...f,
retentionS:u.first,isFull:h.first,next:m}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:h.latest,root:d})}};var Ci=r=>[`Owner ${r}`,`Moderator ${r}`];function Hi({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:sf(e)?`Eraser ${r}`:Bi(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function Bh(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function Lh({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?Ci(r):[...Ci(r),"Floor"];if(e.kind==="PassOwnership")return Ci(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:Ts(e)?["Floor"]:[]}function G0(r,{
joined:e,joined_at:t}){return Lh(r).includes("Floor")&&Fu(r)<e&&r.deadline<=t+M.deadlineS}function Ih(r,e,t,n,s){let[{group:o,records:i,tenures:a},c]=[r,e!==r.group],f=i[0]?.kind==="Genesis"?i[0].charter.
value:null,l=Ku(c?e:f?.salt??""),h=(!c||l!==null||t?.floor===0n?n:[]).flatMap(({entry:p})=>p?.content.kind==="Purge"||p?.content.kind==="Expire"?[Hi(p)]:[]);if(t?.floor&&l==="Full"&&w(s.some(p=>G0(p,t)),
"Warrant"),h.length===0&&s.length===0)return;let d=i.flatMap(p=>p.kind==="Owner"?[p.change.value.owner]:[]),m=new Set(c||!f?[]:[f.owner,...d].flatMap(Ci));l===null&&m.add("Unguarded");let g=new Set(a.
map(({key:p})=>p));for(let p of s){let[{author:b,content:y},x]=[p,Lh(p)],k=()=>c?Kc(o,p)===e:b===f?.owner,v=y.kind==="PassOwnership"&&c&&g.has(b);w(x.length>0&&(y.kind==="Create"?k():v||Bh(m,Hi(p))),"\
Warrant");for(let O of x)m.add(O)}w(h.every(p=>Bh(m,p)),"Warrant")}var of=M.slots,af=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===of)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,Cr(t)],u=Hi(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");w(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},rr=class{entries=new Map;rights=new Map;deposed=new Map;settings=new Ii;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new af;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&Rs(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;w((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.size>of&&this.entries.delete(this.entries.keys().next().value)}checkRight(e,{header:t,entry:n,stream:s,
id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:$a});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===
e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,f=n.author===e.tenures[t.tenure]?.key;w(X0(i,n,c)||f&&Y0(i,n),"Entry"),J0(i,n)}i.last=o,i.roles.size>of&&this.rights.delete(s)}}};function X0({
roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:Th(t,s,r.get(n)??"Member")?!1:Bi(s)?r.get(n)==="Owner":!Z0(s)||r.has(n)}function Y0({
roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function Z0(r){return r.kind==="Se\
t"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function J0(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,Cr(e)];if(r.
rules=_i(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&
t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="Re\
tentionS"&&(r.retentionS=s.value.value)}function Ch(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,A.appointment([r,e]),t],[e,A.certificate({user:r,number:n,key:s}),o]]}function Hh({author:r,content:e,annex:{signer:t},signature:n},s){
let o=t.kind==="Certified"?t.value:null;return[[o?.key??r,s,n],...o?Ch(r,o):[],...e.kind==="Certify"?Ch(e.user,e.certificate):[]]}function Ni({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*cf(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function Nh(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function ff({entry:r},e){w(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}var Pr=class{chain;signed=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n){w(n!=="Full"&&!this.isOwedASlot,"Skipped");let s=Yu(e,t);this.isOwedASlot=t.last.kind==="Id",w(s.stream===e.stream,"Head"),w(s.tenure===e.tenure,"Tenure");let o=s.messages===e.
messages||n==="Heads"&&s.messages>e.messages;return w(o&&s.roots.settings===e.roots.settings,"Skipped"),s}link(e,t,n=M.slots){return this.linkEach(e,[...cf(new Bt(t),n+1)],n)}linkEach(e,t,n){w(t.length>=
1&&t.length<=n,"Range");let s=e,o=t.map(i=>{w(i,"Malformed");let a=tt(tl,i);w(!(this.isOwedASlot&&Nh(a)),"Skipped"),this.isOwedASlot=!1;let c=Zu(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.tenure],this.
chain.tenures[f.tenure]];s=c.tip,w(l&&u,"Tenure");let[{stream:h,position:d},m,g]=[f,s.previous,s.roots.settings],p=f.class!=="Message"&&f.class!=="Purge"&&!Nh(a),b={stream:h,position:je(u,d),index:d,id:m,
header:f,settingsRoot:g,isSkippable:p};if(a.kind==="Withheld")return{...b,entry:null,purge:je(u,0n)+a.purge};let{content:y}=a.entry;if(y.kind==="Loss"){let x=u.copied!==null&&u.number>l.number;w(x&&y.
first_lost===je(l,d),"Tenure")}return this.checkEntry(a.entry,f),{...b,entry:a.entry,purge:a.kind==="Full"?null:je(u,0n)+a.purge}});return this.signed.push(...o),{tip:s,commits:o}}checkEntry(e,t){let{
content:n}=e,{group:s,tenures:o}=this.chain;if(w(e.version>=kr&&e.version<=kn,"Malformed"),w($u(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&w(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),w(!Rs(
n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.tenure+1];w(n.position===t.position&&n.previous===t.previous,"Seal"),w(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{
span:t,skips:n}){let[s,o]=[[],new Bt(t.slots)],i=Gu(this.chain.group,e,t.opening);for(let c of cf(new Bt(n),1/0)){w(c,"Malformed");let f=tt(sl,c),l=Math.min(Number(f.positions.start-i.tree.size),M.slots+
1),u=this.linkEach(i,[...cf(o,l)],M.slots-s.length);s.push(...u.commits),i=this.skip(u.tip,f,"Messages")}let a=this.link(i,o.take(o.left),M.slots-s.length);return{tip:a.tip,commits:[...s,...a.commits],
lastRun:i}}span(e,t,n=new Uint8Array){let{tip:s,commits:o}=this.walk(e.stream,{span:t,skips:n});return w(e.tree.descendsFrom(s.tree,t.closing),"Head"),o}single(e,t){let[n,...s]=this.span(e,t);return w(
n&&s.length===0,"Shape"),n}justify(e,t,n,s){w(n.purges.length<=s.length,"Shape");let o=n.purges.map(i=>this.single(e,i));lf(s,o);for(let i of o)i.settingsRoot===e.roots.settings&&ff(i,t);return o}warrant(e,t,n,s){
Ih(this.chain,e,t,n,s);for(let o of s)this.signed.push({stream:e,entry:o})}async finish(){let{group:e}=this.chain,t=this.signed.flatMap(({stream:n,entry:s})=>s?Hh(s,lr(e,n,s)):[]);return w(await Vo(t),
"Author"),Qu}};function lf(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===null)continue;let s=t.get(n.purge-(n.position-n.index));w(s&&Ph(s,n),"Withheld")}}function Uh(r){
let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>Ui(s,t));return n?{...t,entry:null,purge:n.position}:t})}function ln({entry:r},e){return r?.content.kind==="Ad\
d"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:null:r?.author===e&&["Create","Join","Accept"].includes(r.content.kind)?e:null}
function Ui(r,e){return e.header.class==="Message"&&Ph(r,e)}function Ph(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"\
Retract":return o.position===n&&A.author([t.author,o.salt_hash])===s.author;case"Purge":return o.ranges.some(({start:i,end:a})=>i<=n&&n<a);case"Expire":return s.class!=="Message"?!1:n<o.before&&Math.min(
s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function uf(r,e){return{head:Ls(r),settings:e,members:r.roots.members,tip:r}}async function Ds(r,e,t,n){let{operation:s}=e;w(n.kind==="Snapshot"&&(s.kind==="Open"||s.kind==="Read"),"Shape");let o=Tt(r,
A.ask(e),n.statement),{heads:i}=o.value,a=o.value.verdicts.at(-1),c=a?.kind==="Pages"?a.value:null,f=o.value.verdicts.slice(0,c?-1:void 0),l=f.at(-1),u=new Map(l?.kind==="Returns"?l.value:[]);l?.kind===
"Returns"&&f.pop();let h=s.kind==="Open",d=new Map((h?s.wants:[s.value]).map(v=>[v.stream,v]));w(f.length===(h?s.joins.length:0),"Shape");let m=f.map(v=>(w(v.kind==="Joined"||v.kind==="Refused","Shape"),
v.kind==="Refused"?Ar(v.value):null));w(new Set(i.map(v=>v.stream)).size===i.length&&n.streams.length===i.length,"Shape"),h?w((i[0]?.stream??r.group)===r.group,"Shape"):w(i.length===1&&i[0]?.stream===
s.value.stream,"Shape");let g=new Pr(r),p=0,b=n.streams.map((v,O)=>{let{tip:_,commits:X}=rg(r,g,v,i[O]),V=d.get(_.stream);w(ci(v.settings)===_.roots.settings&&an(...v.settings.namings),"Settings");let K=new on(
v.settings.losses,je(r.current,0n));w(K.fits(_.tree.size),"Settings");let H=ng(e.user,_,v),Z=u.get(_.stream);w(Z===void 0||H.floor<=Z&&Z<H.joined,"Membership");let z=h&&(_.stream===r.group||(V?.known??
null)!==null)?og(r,g,_,v):null;ig(_,H,v,t.get(_.stream));let $=X??(v.page?g.span(_,v.page.span,v.page.skips):[]),S=v.page?g.justify(_,v.settings,v.page,$):[];new rr().checkPage(r,{state:{tip:_,settings:v.
settings},member:H,page:$});for(let R of $)sg(r,R,e.user,H,v.settings),w(R.position===K.position(R.index),"Seal");return(v.page||p<M.pagesWeight)&&ag($,V?.window??ur(0),H.floor,_.tree.size),g.warrant(
_.stream,H,[...$,...S],v.warrants),v.page&&(p+=tg(v.page)),{tip:_,settings:v.settings,member:H,numbering:K,seal:z,page:$}});w(Q0(b.map(({page:v})=>v))===c,"Pages");let y=await g.finish(),x=b.map(({tip:v,
settings:O,member:_,numbering:X,seal:V,page:K})=>({state:uf(v,O),member:_,numbering:X,firstJoined:u.get(v.stream)??_.joined,seal:V&&y(V),page:K.map(H=>y(eg(H,X)))})),k=x.length===Xr;return{statement:o,
refusals:m,streams:x,mayOmitCircles:k,disputed:[]}}function Dh(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function Q0(r){
let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),me(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(
t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?A.pages(e):null}function eg(r,e){return r.purge===null?r:{...r,purge:e.position(me(r.purge))}}function tg({span:r,skips:e,purges:t}){return[
r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function rg(r,e,t,n){let s=i=>{w(i&&Zt(dt(i),n),"Head"),w(cn(i)===r.current.number,"Tenure")};if(t.head){let{header:i,peaks:a,roots:c}=t.head;return s(
i),{tip:Is(r.group,i,Yt.EMPTY.fill(i.position,a),c)}}w(n&&t.page?.span.closing.length===0,"Head");let o=e.walk(n.stream,t.page);return s(o.commits.at(-1)?.header),o}function ng(r,{roots:e,tree:t},{settings:n,
membership:s}){let o=A.mapPath(r),i=Vn(zr,s,e.roster,{first:o,last:o},ai)?.[0]?.[1];w(i&&an(i.naming)&&i.floor<=i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return w(a===null||a>i.joined||
i.floor===a,"Membership"),i}function sg(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.number];if(o===n.joined)w(i.time===n.joined_at&&ln(e,t),"Membership");else if(o===n.
floor){let h=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;w((a?.kind==="Create"?a.history:h)==="Full","Membership")}let f=e.position>=je(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];w(l===
i.tenure>=c&&u===cn(i)>=c,"Seal")}function og(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return w(s.seal===null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.
single(t,n),{header:a}=i;return w(a.class==="Seal"&&cn(a)===o&&a.position===s.seal,"Seal"),i}function ig(r,e,{known:t},n){if(!n||(w(n.position<r.tree.size,"Rollback"),n.position<e.floor||Zt(Ls(r),n)))
return;w(t&&n.position<r.tree.size-1n&&Zt(dt(t.header),n),"Fork");let s=Yt.EMPTY.fill(n.position,t.peaks);w(s?.root()===t.header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function ag(r,e,t,n){
let{start:s,end:o}=Fn(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){w(s===o,"Range");return}w(Bs(e)||a-i+1n===BigInt(r.length),"Skipped"),w(s<=i&&a<o,"Range"),w(_s(e)?i===s:a===
o-1n,"Range"),w(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function hf(r,e,t){let[{head:n},{joined:s}]=[r.state,r.member],o=m=>m.find(({index:g})=>g===s),[i,{stream:a}]=[o(r.page),n],c=i&&ln(i,e.userKey);if(c)return c;let{breaks:f}=e,l=async(m,g,p)=>{let{
statement:b,streams:y}=await Ds(m,g,new Map(f===e.breaks?[[a,n]]:[]),p),x=o(y[0]?.page??[]),k=x&&ln(x,g.user);return w(k!==null,"Membership"),{statement:b,admitter:k}},u={stream:a,known:n.position,window:{
kind:"From",start:s,count:1}},{value:h,hangUp:d}=await e.ask({kind:"Read",value:u},l,{signal:t});if(d(),!h.answer.admitter)throw new he("NoAccess");return h.answer.admitter}var Pi={alone:1e4,relayed:6e5};function cg({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=Pi;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function Fh(r,e){let[t,n]=[cg(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function jh(r,e){let t=e-r*1e3;return Math.abs(t)<Pi.alone?Math.max(t,0):null}function qh({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>A.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,A.vouchLeaf(t));return o.has(t)?[r,A.vouch({witness:r,time:e,root:a}),s]:null}var Di=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;return e!==null&&Math.abs(Date.now()-e.wallMs-(performance.now()-e.steadyMs))<
1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Fi()}};function Fi(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var fg=1e3,$h=["Soon","One","Now"],lg=1e4,Kh={least:30,most:3600},zh=T({first:I,last:I});function Vh({first:r,last:e}){return Math.min(Math.max(e-r,Kh.least),Kh.most)}function ug(r,e){return{first:r?Math.
max(r.first,e-2*Vh(r)):e,last:e}}function hg(r){let e=Fi()-r.last;return e>=0&&e<Vh(r)}var Fs=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},ji=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,$h):[]).map(({server:a})=>a).slice(0,So);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,$h).flatMap(c=>{let f=s.vouches.find(({witness:h})=>h===c.server),l=f?jh(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=qh(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await Vo(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await Nn(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(fg,n/2),s);let[{silences:i},a]=[this.directory,Fi()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,ug(i.get(c),a));this.answered=new Fs}heard(e,t){this.asked.
set(e,{at:new Fs(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(Fh(c,{standing:f(l.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new Fs,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=er(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),lg,Ue(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&hg(s))&&(o.awaited=a),this.asked.set(e,o)}};var Wh=5,Gh={group:E,chain:zt,hints:B(Qe)},Xh={...Gh,heads:B(Ns),receipts:B(Ns),cursors:B(pe(E,sh))},Yh={...Xh,isResumed:Ke,left:B(pe(E,U))},Zh={...Yh,own:B(E),statements:B(le(Gr)),unused:I,silences:B(
pe(C,zh))},Jh=T({...Zh,losses:bh}),dg=T(Zh),Qh={numberings:[],aside:[],own:[]},pg=T(Yh),mg=T(Xh),gg=T({...Gh,heads:B(On),cursors:B(pe(E,U))});function pf({heads:r,receipts:e,own:t,statements:n}){let s=new Map(
n.flatMap(a=>hr(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function ed(r){
return Cn.encode(de(pe(ot,Jh),[Wh,{...r,unused:0}]))}function mf(r){try{let e=Cn.decode(r.trim());if(e[0]===Wh)return tt(Jh,e.subarray(1));if(e[0]===4)return{...tt(dg,e.subarray(1)),losses:Qh};if(e[0]===
3)return df(tt(pg,e.subarray(1)));if(e[0]===2){let t=tt(mg,e.subarray(1));return df({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=tt(gg,e.subarray(1)),n=t.chain.records.filter(({kind:i})=>i===
"Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=t.cursors.map(([i,a])=>[i,pr(a)]);return df({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("thi\
s is not a saved group, or it is from another version")}function df(r){return{...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],losses:Qh}}function gf(r){return r instanceof _e&&["Rollback","Fork"].includes(r.failure)}function td(r,e){return r instanceof fe&&Ur(r.errors).some(t=>t instanceof _e&&t.failure===e)}function wf(r){return r instanceof
Pe||r instanceof fe&&Ur(r.errors).some(gf)}var js=class extends Error{};async function rd(r,{readAt:e,sealOf:t}){let{state:n,member:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({id:h})=>h===
r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;cn(d.header)>r.tenure?c=h:a=h+1n}if(a===
s.floor){let h=await t(r.tenure);if(!h||h.position>=s.floor)throw new js;return h}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==f.header.previous)
return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function nd({value:r,signature:e}){let t=tc(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??at),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var qi=2*Xr,wg=3*qi;function sd(r,e){let t=r.hidden();t.sort(([o],[i])=>+(o?.stream===e)-+(i?.stream===e));let n=t.flat().filter(({isOwn:o})=>o),s=t.map(o=>o.filter(({isOwn:i})=>!i)).filter(o=>o.length>
0);for(let o of n.slice(0,-qi))yf(r,[o]);for(let o of s.slice(0,-qi))yf(r,o);yg(r,s.slice(-qi))}function od(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||s.value.heads.
length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&ht(o,A.statement,s)?nd(s):null)}n.statement=t.get(s)?.(n)??s}}}function yg(r,e){let t=e.reduce((n,s)=>n+s.length,0);for(let n of e.
sort((s,o)=>o.length-s.length)){let s=n.slice(0,-1),o=s.at(-1);if(t<=wg||!o)return;let i=s.reduce((c,{tenure:f})=>Math.max(c,f),0),a=r.floor(o.stream);yf(r,s),r.add({stream:o.stream,position:o.position,
id:at,tenure:i}),r.setFloor(o.stream,a),t-=s.length-1}}function yf(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var Wn=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await Mt(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
fe?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var xg=1e3,bg=1e3,vg=ur(0),id={joins:[],tail:null,expected:[],windowOf:()=>vg},Ki=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=M.
slots;constructor(e,t=new $n){this.requester=e,this.cursors=t,this.checks=new Wn(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=pf(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[pf(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(h=>h.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===mr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=[...new Set([...this.heads.keys(),...e])],a=()=>i.map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"Open",joins:n,
wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...n.keys()].
filter(c=>!s.has(c));if(a.length===0||!wf(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{streams:o,statement:i}=s.value.answer;for(let a of o){
let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);_s(f)&&await this.checkFloor(a,f,t.signal)}catch(f){if(s.hangUp(),!$i(
f)||n.includes(c))throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n){let{head:s}=e.state;await hf(e,this.requester,n)!==this.requester.userKey&&this.unasked.add(s.stream),this.hold(
{...s,tenure:t.value.tenure,statement:t},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(id,{signal:e});return n(),t.answer}async read(e,t,n,s=!1){let o=[..."start"in t?[t.start]:[],
..."end"in t?[t.end]:[]];for(let i=0;i<3;i++){let a=this.requester.losses.numbering(e),c=await this.readIndexes(e,zc(t,f=>a.index(f)),n,s);if(o.every(f=>c.numbering.index(f)===a.index(f)))return c}throw new fe(
[new Ye("the group's authority",new _e("Settings"))])}async readIndexes(e,t,n,s){let o=await this.readPage(e,t,n,s);return await this.checkReceipts(o,n),await this.checkFloor(o,t,n),o}async checkFloor(e,t,n){
let[{stream:s,position:o},{floor:i,joined:a}]=[e.state.head,e.member];t.kind==="MessagesBefore"&&e.page.length>0||i<=Fn(t,0n,o+1n).start||this.admitted.get(s)===a||(await hf(e,this.requester,n),this.admitted.
set(s,a))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,mr).length<wh?null:s.oldestWindow(e,i,mr)};try{return await this.readReceipts(
e,mr,o,t,n)}catch(i){if(!$i(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(id,{signal:t})).hangUp(),await this.readReceipts(e,mr,o,t,n),!0}}checkReceipts({state:{head:e},
member:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,vt(o.floor(e),t),n);await this.readReceipts(
e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{member:l}=await this.readPage(e,c,f);if(this.requester.ledger.receipts.within(e,t,l.floor).length>0)throw new he("NoAccess")},a=()=>{let c=n();return c&&
i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s=!1){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,
count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{signal:n,isGap:s,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,M.slots)),
l.answer.streams[0]}catch(f){let l=Math.floor(a/M.bodyBytes);if(!(f instanceof fe)||l===0||o<=1)throw f;return this.pageSlotsMax=Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},
n,s)}}async*pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){for(let a=t,c=n;a<c;){let f={start:a,count:Math.min(Number(c-a),xg)},l=i?{kind:"MessagesFrom",...f,end:c}:{kind:"From",...f},{page:u,state:h,
numbering:d}=await this.read(e,l,s,o);c=vt(c,d.position(h.head.position+1n));let m=u.filter(({position:p})=>p<c),g=m.at(-1);if(!g)return;yield m,a=g.position+1n}}async*list(e,t,n){let s=at;for(;s!==null;){
let o={kind:"List",stream:e,map:t,from:s,rows:bg},[i,{breaks:a}]=[this.heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(d,m,g)=>{let p=Sh(d,m,t,g);return a===this.
requester.breaks&&ad(c,[p.head]),p},{value:l,hangUp:u}=await this.requester.ask(o,f,{signal:n}).catch(d=>this.yieldToSeals(d,n,e));u(),this.checkUndisputed(e);let h={...l.answer.head,tenure:l.chain.current.
number,statement:l.answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n),yield*l.answer.rows,s=l.answer.next}}async*offers(e){
let t=at;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offers",after:t},Oh,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(
e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.requester;if(!s||!wf(e))throw e;n&&this.checkUndisputed(n),td(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.
blank()),a=({stream:u,tenure:h})=>h<s.current.number&&!o.disputed.has(u),c=[...this.heads.values(),...o.receipts.all()].filter(a);c.sort((u,h)=>Number(u.position-h.position));let f=e instanceof Pe?[e]:
[];for(let u of new Set(c.map(({stream:h})=>h))){let h={readAt:m=>i.readPage(u,{kind:"From",start:m,count:1},t),sealOf:async m=>{let{value:g,hangUp:p}=await this.requester.ask({kind:"Seal",stream:u,tenure:m},
Mh,{signal:t});return p(),g.answer.seal}},d=0n;try{for(let m of c.filter(g=>g.stream===u)){d=m.position;let g=await rd(m,h);if(!g)continue;let p=c.map(b=>b.tenure===m.tenure?o.beyondSeal(s,b,g):null);
f.push(new Pe(p.find(Boolean)??null)),this.giveUp(m,vt(m.position,g.position),i.heads.get(u));break}}catch(m){if($i(m))continue;if(m instanceof js){u!==s.group&&o.disputed.set(u,d);continue}if(f.length===
0)throw m;break}}throw n&&f.length===0&&this.checkUndisputed(n),o.proof?.tenures.every(u=>u===s.current.number)&&f.every(u=>u===e)&&f.push(new Pe(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??
e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Pe(null)}withoutDisputed(e){let{disputed:t}=this.requester.ledger,n=Dh(e,({state:s,member:o})=>o.floor<=(t.get(s.head.stream)??-1n));
for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,mr);return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await Ds(o,i,new Map,
a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};
try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(f){if(!$i(f))return}}}giveUp({stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(
e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.
receipts.all()]);for(let f of[this.heads,this.unasked,this.admitted,n])f.clear();let i=e.tenures.filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,
left:c}=this.cursors.saved();if(i)for(let[f]of[...a,...c])this.cursors.rewind(f,je(i,0n))}snapshot(e,t){let n=e(),s=n.kind==="Read"?n.value.stream:void 0;return this.continuation(e,t).catch(o=>this.yieldToSeals(
o,t.signal,s))}async continuation(e,t){let{ledger:n}=this.requester,{receipts:s}=n,o=({stream:x})=>!n.disputed.has(x),i=()=>({operation:e(),held:new Map([...this.heads].filter(([,x])=>o(x))),promised:s.
all().filter(o),breaks:this.requester.breaks}),{operation:a,held:c,promised:f,breaks:l}=i(),u=()=>(l!==this.requester.breaks&&({operation:a,held:c,promised:f,breaks:l}=i()),a),h=new WeakMap,d=async(x,k,v)=>{
try{let O=await Ds(x,k,c,v);return ad(f,O.statement.value.heads),h.set(O,v),O}catch(O){throw gf(O)&&n.keepProof(x,c,v),O}},m=await this.requester.ask(u,d,t),{chain:g}=m.value,p=a.kind==="Open"?this.withoutDisputed(
m.value.answer):m.value.answer,{statement:b}=p;try{a.kind==="Read"&&this.checkUndisputed(a.value.stream);let x=p.streams.flatMap(({page:k})=>k);n.record(g,b,x);for(let k of p.streams)n.hindsight.checkPage(
g,k)}catch(x){throw m.hangUp(),x instanceof _e?new fe([new Ye("the group's authority",x)]):(n.keepProof(g,c,h.get(m.value.answer)),x)}let y=a.kind!=="Open"||this.hasRoomFor(b.value.heads);for(let{state:x,
member:k,page:v,numbering:O}of p.streams){let{survivors:_,rewind:X}=this.requester.losses.follow(g,x.head.stream,O);for(let K of _)s.add(K);if(X!==null&&this.cursors.rewind(x.head.stream,X),!y&&x.head.
stream!==g.group&&!this.has(x.head.stream))continue;let V=c.get(x.head.stream);this.hide(x.head.stream,k.floor),s.trees.set(x.head.stream,x.tip.tree),this.hold({...x.head,tenure:g.current.number,statement:b},
V&&V.position>=k.floor?V:void 0,v)}if(a.kind==="Open"){let x=new Set(p.streams.map(({state:k})=>k.head.stream));for(let{stream:k}of[...c.values(),...f])x.has(k)||this.hide(k,mr)}return sd(s,g.group),od(
s,g),{...m,value:{answer:p,chain:g,breaks:l}}}hasRoomFor(e){let t=[...this.heads.values(),...this.requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=Xr}};function $i(r){
return r instanceof he&&r.refusal==="NoAccess"}function ad(r,e){let t=new Map(e.map(({stream:n,position:s})=>[n,s]));for(let{stream:n,position:s}of r)w(s<=(t.get(n)??s),"Rollback")}async function cd(r,e,t){await r.snapshot();let n=r.chain&&e.find(r.chain,t);if(!n)return null;let[s="Misplaced"]=await r.submit([n.addressed]);if(s==="NotMember"||s==="Unsettled")throw Qt(n.addressed,
s);let o=typeof s=="string"?null:s;if(typeof s=="string"&&!(s==="DeadlinePassed"&&await kg(r,n))){if(n.addressed.entry.content.kind==="Create")throw Qt(n.addressed,s);o=await Eg(r,e,n)}return e.dismiss(
n),o}async function kg(r,{position:e,addressed:t}){let n=Pn(r.id,t);try{for await(let s of r.pages(t.stream,e)){let o=s.find(({header:i})=>i.entry===n||i.time>t.entry.deadline);if(o)return o.header.entry===
n}}catch(s){if(!(s instanceof he&&s.refusal==="NoAccess"))throw s}return!1}async function Eg(r,e,t){let{stream:n,entry:s}=t.addressed,o=xf(e,n,s.content);if(!o)return null;let i=await r.sign(n,o),{turn:a}=i.
entry.annex;if(!t.isCertain&&a!==null&&a!==li&&a>(s.annex.turn??-1))return null;e.replace(t,i);let[c="Misplaced"]=await r.submit([i]);if(typeof c=="string")throw Qt(i,c);return c}function xf(r,e,t){let n=r.
numbering(e);if(t.kind==="Retract")return n.has(t.position)?t:null;if(t.kind!=="Purge")return t;let s=t.ranges.flatMap(o=>n.survivors(o));return s.length>0?{kind:"Purge",ranges:s}:null}function we(r,e){return r<<e|r>>>32-e}function bf(r,e,t,n,s){let o=nc(r,e,!1);if(e&&(Mr(o,t)||Mr(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Mr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var fd=4194304,kt=1/4194304,Sg=1/4294967296;function ld(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*kt),r[e+o]=i-t*fd}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*kt),r[e]=s-t*fd;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function Ag(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,ld(r,12)}function vf(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],h=r[9],d=r[10],m=r[11],g=r[12],p=r[13],b=r[14],y=r[15],x=r[16],k=r[17],v=20*l,O=20*u,_=20*h,X=20*
d,V=20*m,K=20*p,H=20*b,Z=20*y,Y=20*x,z=20*k;for(let $=0;$<t;$+=8){let S=e[$],R=e[$+1],N=e[$+2],G=e[$+3],Q=e[$+4],re=e[$+5],te=e[$+6],be=e[$+7];n+=S&4194303,s+=(S>>>22|R<<10)&4194303,o+=(R>>>12|N<<20)&
4194303,i+=N>>>2&4194303,a+=(N>>>24|G<<8)&4194303,c+=G>>>14|262144;let Be=Q&4194303,$e=(Q>>>22|re<<10)&4194303,Le=(re>>>12|te<<20)&4194303,De=te>>>2&4194303,Je=(te>>>24|be<<8)&4194303,We=be>>>14|262144,
Et=n*g+s*z+o*Y+i*Z+a*H+c*K+Be*f+$e*V+Le*X+De*_+Je*O+We*v,sr=n*p+s*g+o*z+i*Y+a*Z+c*H+Be*l+$e*f+Le*V+De*X+Je*_+We*O,br=n*b+s*p+o*g+i*z+a*Y+c*Z+Be*u+$e*l+Le*f+De*V+Je*X+We*_,$r=n*y+s*b+o*p+i*g+a*z+c*Y+Be*
h+$e*u+Le*l+De*f+Je*V+We*X,pn=n*x+s*y+o*b+i*p+a*g+c*z+Be*d+$e*h+Le*u+De*l+Je*f+We*V,mn=n*k+s*x+o*y+i*b+a*p+c*g+Be*m+$e*d+Le*h+De*u+Je*l+We*f,gn=Et*kt|0,wn=sr*kt|0,yn=br*kt|0,xn=$r*kt|0,va=pn*kt|0,ka=mn*
kt|0,Gs=(Et&4194303)+ka*20,Xs=(sr&4194303)+gn,Ys=(br&4194303)+wn,Kr=($r&4194303)+yn,ye=(pn&4194303)+xn,xe=(mn&4194303)+va;n=(Gs&4194303)+(xe>>>22)*20,s=(Xs&4194303)+(Gs>>>22),o=(Ys&4194303)+(Xs>>>22),
i=(Kr&4194303)+(Ys>>>22),a=(ye&4194303)+(Kr>>>22),c=(xe&4194303)+(ye>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function zi(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],h=20*
a,d=20*c,m=20*f,g=20*l,p=20*u,b=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),x=r[2]+((t>>>12|n<<20)&4194303),k=r[3]+(n>>>2&4194303),v=r[4]+((n>>>24|s<<8)&4194303),O=r[5]+(s>>>14|o),_=b*i+y*p+x*g+k*
m+v*d+O*h,X=b*a+y*i+x*p+k*g+v*m+O*d,V=b*c+y*a+x*i+k*p+v*g+O*m,K=b*f+y*c+x*a+k*i+v*p+O*g,H=b*l+y*f+x*c+k*a+v*i+O*p,Z=b*u+y*l+x*f+k*c+v*a+O*i,Y=_*kt|0,z=X*kt|0,$=V*kt|0,S=K*kt|0,R=H*kt|0,N=Z*kt|0,G=(_&4194303)+
N*20,Q=(X&4194303)+Y,re=(V&4194303)+z,te=(K&4194303)+$,be=(H&4194303)+S,Be=(Z&4194303)+R;r[0]=(G&4194303)+(Be>>>22)*20,r[1]=(Q&4194303)+(G>>>22),r[2]=(re&4194303)+(Q>>>22),r[3]=(te&4194303)+(re>>>22),
r[4]=(be&4194303)+(te>>>22),r[5]=(Be&4194303)+(be>>>22)}function kf(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&Ag(r)}function ud(r,e,t,n){ld(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let h=o+u;u=
h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let m=a+u;u=m>>>22,m&=4194303;let g=c+u;u=g>>>22,g&=4194303;let p=f+u;u=p>>>20,p&=1048575;let b=-u,y=~b;s=s&y|l&b,o=o&y|h&b,i=i&y|d&b,a=a&y|m&b,c=c&y|g&
b,f=f&y|p&b;let x=0;for(let k=0;k<4;k++){x=(k===0?(s|o<<22)>>>0:k===1?(o>>>10|i<<12)>>>0:k===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[k]+Math.floor(x*Sg);let O=x|0;t[n+k*4]=O,t[n+k*4+1]=O>>>8,t[n+
k*4+2]=O>>>16,t[n+k*4+3]=O>>>24}}function qs(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],h=e[2],d=e[3],m=e[4],g=e[5],p=e[6],b=e[7],y=s,x=t[0],k=t[1],v=t[2],O=i,_=a,X=c,V=f,K=l,H=u,Z=h,Y=d,z=m,$=g,S=p,R=b,N=y,G=x,Q=k,
re=v;for(let be=0;be<o;be+=2)O=O+K|0,N=we(N^O,16),z=z+N|0,K=we(K^z,12),O=O+K|0,N=we(N^O,8),z=z+N|0,K=we(K^z,7),_=_+H|0,G=we(G^_,16),$=$+G|0,H=we(H^$,12),_=_+H|0,G=we(G^_,8),$=$+G|0,H=we(H^$,7),X=X+Z|0,
Q=we(Q^X,16),S=S+Q|0,Z=we(Z^S,12),X=X+Z|0,Q=we(Q^X,8),S=S+Q|0,Z=we(Z^S,7),V=V+Y|0,re=we(re^V,16),R=R+re|0,Y=we(Y^R,12),V=V+Y|0,re=we(re^V,8),R=R+re|0,Y=we(Y^R,7),O=O+H|0,re=we(re^O,16),S=S+re|0,H=we(H^
S,12),O=O+H|0,re=we(re^O,8),S=S+re|0,H=we(H^S,7),_=_+Z|0,N=we(N^_,16),R=R+N|0,Z=we(Z^R,12),_=_+Z|0,N=we(N^_,8),R=R+N|0,Z=we(Z^R,7),X=X+Y|0,G=we(G^X,16),z=z+G|0,Y=we(Y^z,12),X=X+Y|0,G=we(G^X,8),z=z+G|0,
Y=we(Y^z,7),V=V+K|0,Q=we(Q^V,16),$=$+Q|0,K=we(K^$,12),V=V+K|0,Q=we(Q^V,8),$=$+Q|0,K=we(K^$,7);let te=0;n[te++]=i+O|0,n[te++]=a+_|0,n[te++]=c+X|0,n[te++]=f+V|0,n[te++]=l+K|0,n[te++]=u+H|0,n[te++]=h+Z|0,
n[te++]=d+Y|0,n[te++]=m+z|0,n[te++]=g+$|0,n[te++]=p+S|0,n[te++]=b+R|0,n[te++]=y+N|0,n[te++]=x+G|0,n[te++]=k+Q|0,n[te++]=v+re|0}var wr=Uint32Array.of(1634760805,857760878,2036477234,1797285236),pt=new Uint32Array(8),qt=new Uint32Array(3),Dr=new Uint32Array(4),Og=Dr.subarray(1),Fr=new Uint8Array(64),He=new Uint32Array(Fr.buffer),
bd=new Uint8Array(4096),hd=new Int32Array(bd.buffer),yr=new Float64Array(18),un=new Uint32Array(4),Ef=new Uint8Array(16);function Ze(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var Mg=4294967294*64;function dd(r){if(r>Mg)throw new Error("arx: counter overflow")}function pd(r,e,t){r.length!==32&&ct(r,32,"arx key");for(let n=0;n<
8;n++)pt[n]=Ze(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)Dr[n]=Ze(e,n*4);qs(wr,pt,Og,He,Dr[0]),pt[0]=He[0]-wr[0]|0,pt[1]=He[1]-wr[1]|0,pt[2]=
He[2]-wr[2]|0,pt[3]=He[3]-wr[3]|0,pt[4]=He[12]-Dr[0]|0,pt[5]=He[13]-Dr[1]|0,pt[6]=He[14]-Dr[2]|0,pt[7]=He[15]-Dr[3]|0,qt[0]=0,qt[1]=Ze(e,16),qt[2]=Ze(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");qt[0]=Ze(e,0),qt[1]=Ze(e,4),qt[2]=Ze(e,8)}}function md(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(Wt&&((r.byteOffset|e.byteOffset)&3)===0){let i=ls(r),a=ls(e),c=n/4;for(let f=0;f<
c;f+=16,s++){qs(wr,pt,qt,He,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^He[l]}}else for(let i=0;i<n;i+=64,s++){qs(wr,pt,qt,He,s),Wt||hs(He);for(let a=0;a<64;a++)e[i+a]=r[i+a]^Fr[a]}let o=t-n;if(o>0){qs(wr,pt,
qt,He,s),Wt||hs(He);for(let i=0;i<o;i++)e[n+i]=r[n+i]^Fr[i]}}function gd(r){let e=r.length,t=0;if(e>=128&&Wt){let o=e-e%32;if((r.byteOffset&3)===0)vf(yr,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);bd.set(r.subarray(t,t+i)),vf(yr,hd,i>>>2),t+=i}hd.fill(0)}}let n=e-e%16;for(;t<n;t+=16)zi(yr,Ze(r,t),Ze(r,t+4),Ze(r,t+8),Ze(r,t+12));let s=e-n;if(s>0){He.fill(
0,0,4);for(let o=0;o<s;o++)Fr[o]=r[n+o];zi(yr,Ze(Fr,0),Ze(Fr,4),Ze(Fr,8),Ze(Fr,12))}}function wd(r,e,t,n,s){let o=e?e.length:0,i=Wt&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)un[a]=Ze(s,16+a*4)>>>
0;kf(yr,Ze(s,0),Ze(s,4),Ze(s,8),Ze(s,12),i)}else qs(wr,pt,qt,He,0),un[0]=He[4],un[1]=He[5],un[2]=He[6],un[3]=He[7],kf(yr,He[0]|0,He[1]|0,He[2]|0,He[3]|0,i);o>0&&gd(e),r.length>0&&gd(r),zi(yr,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),ud(yr,un,t,n)}function yd(r){pt.fill(0),qt.fill(0),Dr.fill(0),He.fill(0),yr.fill(0),un.fill(0),r&&Ef.fill(0)}function xd(r){return r===
void 0?void 0:ct(r,void 0,"AAD").subarray(0,r.length)}function Tg(r){return(e,t,n,...s)=>(ds(s,!0),{encrypt(o,i){let a=xd(n),c=o.length;dd(c);let f=bf(c+16,i,e,t,a),l=f.subarray(0,c);try{pd(e,t,r);let u=o;
return i&&Mr(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),md(u,l),wd(l,a,f,c),f}finally{yd(!1)}},decrypt(o,i){let a=xd(n),c=o.length-16;dd(c);let f=bf(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(pd(e,t,r),wd(l,a,Ef,0),!To(u,Ef))throw new Error("invalid tag");let h=l;return i&&Mr(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),h=f),md(h,f),f}finally{yd(!0)}}})}var vd=Ro({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},Tg(!1));var Rg="00".repeat(64),_g=pe(E,B(qe));function Wi(r){return{...r,entries:r.entries.slice(0,1)}}var Vi=class{to;#e;#t;constructor(e,t=new Ot){this.to=e,this.#e=t.public;try{let n=tn.utils.toMontgomerySecret(
Ie(t.exportSeed()));this.#t=Fe(tu.getSharedSecret(n,tn.utils.toMontgomery(Ie(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Wi(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:Rg}}:c),s=de(_g,[A.submit({...e,entries:n}),t]),o=A.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=vd(Ie(o),new Uint8Array(12)).
encrypt(St(de(I,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};function kd(r,e,{head:t,known:n,page:s}){let o=s&&Bg(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[dt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function Bg(r,e,t){try{let{commits:n,lastRun:s}=new Pr(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[f,l]=[c(s.tree),c(Ed(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof _e)return null;throw n}}function Ed(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Sd({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[Yt.EMPTY.fill(r.position,e),Yt.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(dt(r).id).descendsFrom(
Ed(a,s),o)}function Gi({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Ad(r){let e=tt(Or,r),t=Kn.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[m,g]=[e.first,e.second].map(p=>t.followedBy([p])?.last);return w(m&&g,"Signatur\
e"),w(m!==g&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,h]=[mi(t,e.first),
mi(t,e.second)],d=e.kind==="Fork"?Lg(u,h):Ig(u,h,e.past),[m,g]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return w(d&&m&&m.loss===g?.loss,"NoConflict"),{stream:d.stream,position:je(m,d.position),
tenures:[u.value.tenure,h.value.tenure]}}let n=mi(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;w(a.kind==="Seal","NoConflict");let c=lr(t.group,o,i);w(i.author===t.tenures[s]?.
key&&wt(i.author,c,i.signature),"Signature");let f=hr(n).find(u=>u.stream===o&&u.position>a.position);w(f,"NoConflict");let l=je(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function Lg(r,e){let t=hr(e);return hr(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function Ig(r,e,t){let n=dt(t.header),s=e.value.heads.some(o=>Zt(o,
n))&&Sd(t);return hr(r).find(o=>s&&Gi(t,o))}var Cg=4096,Xi=class{receipts=new Ai;disputed=new Map;hindsight=new rr;proof=null;heads=new Map;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of hr(t))this.note(e,o,s,t);for(let o of n)this.note(e,
Ni(o),s,null);for(let o of this.heads.keys()){if(this.heads.size<=Cg)break;this.heads.delete(o)}}receive(e){let{tenure:t,verdicts:n}=e.value;for(let s of n)s.kind==="Committed"&&this.receipts.receive(
s.value,{...dt(s.value),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||
n.stream!==s||n.position<=o?null:de(Or,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],
a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??[],this.receipts.of(c)].flat()];return(l?kd(e,c,l):[]).flatMap(h=>u.flatMap(d=>d.statement&&Gi(h,d)?[{first:d.statement,past:h}]:
[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.value.tenure)){let l=de(Or,{kind:"OtherPast",group:s,records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:Ad(
l).tenures};return}catch(u){if(!(u instanceof _e))throw u}}}clear(){this.hindsight=new rr;for(let e of[this.heads,this.disputed,this.receipts])e.clear()}forget(e,t){this.hindsight=new rr,this.receipts.
remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;
let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,h=m=>new Pe(m&&o?de(Or,{kind:"Fork",group:e,records:t,first:m,second:o}):null);if(l&&l.id!==c)throw h(u);let d=this.receipts.of(i).find(m=>m.position===
a&&m.id!==c);if(d)throw h(d.statement);u||this.heads.set(f,{id:c,signer:s,statement:o})}};var Od=120,Md=2;function Yi(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var Zi=class r{user;directory;router;sealer;ledger=new Xi;losses=new Mi;time=new Di;constructor(e,t,n){this.user=e,this.
directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.user.key.
public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+Od}isStale({entry:e}){
return e.deadline<this.time.guess()+Od/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=o==="Open"||o==="Heads"?"live":"history";for(let a=0;;){let c=await this.exchange(i,n,h=>{let{
ask:d,request:m}=this.sign(s(),h,this.deadline());return{request:m,async verify(g,p){if(p.kind!=="Verdicts"||Ah(p)||p.value.value.verdicts[0]?.kind==="Seal"||p.value.value.verdicts[0]?.kind==="Own"||o===
"Heads"&&p.value.value.verdicts.length===0){let x=await t(g,d,p);return{statement:x.statement,value:x}}let{statement:b,verdict:y}=gi(g,d,p);if(w(y.kind==="Refused","Shape"),y.value==="WrongHome")throw new he(
y.value);return{statement:b,refusal:Ar(y.value)}}}}),{answer:f,chain:l}=c.value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};
if(c.hangUp(),u&&"refusal"in f&&(!Yi(f.refusal)||++a>Md))throw new he(f.refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}async turnFor(e,t){return yo((await this.verdictsOn(
[e],t,!1)).statement.value.verdicts[0])}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?Wi(e):(this.sealer?.to!==t&&(this.sealer=new Vi(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){
let{value:s,hangUp:o}=await this.exchange("live",t,f=>{let l=this.homeToBring(e,f),u={...this.address(f),nonce:fr(16),entries:e,home:l,sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.
length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(f)?this.seal(u):u},verify:(d,m)=>eh(d,h(m)?Wi(u):u,m)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(
i.statement);for(let[f,l]of i.statement.value.verdicts.entries()){let[u,h]=[e[f],l.kind==="Committed"?l.value:null],d=h&&a.tenures[h.tenure];d&&u?.entry.author===this.userKey&&this.losses.noteOwn(d.record,
je(d,h.position),h.time,u)}return i}async presentKey(e){for(let t=0;;t++){let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),this.user.
key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>0;return{request:f,verify:(u,h)=>(l(h)?gi:wi)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Ar(o.
value):null;if(!i||i==="WrongHome"||i==="WrongKey")return Ja(o,"WrongKey");if(!Yi(i)||t===Md)throw new he(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.
exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>gi(
s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind==="Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=fr(16),c=A.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,
via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"Ask",ask:o.signed(A.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>qu(s.content)===n?.
server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.
attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.
set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,f=async d=>{let m=Si(d);m.kind==="Chain"&&o.learn(m.value,a?.current.server);let g=m.
kind==="Verdicts"?m.value:"statement"in m?m.statement:null;if(o.tenure>i&&(g?.value.tenure??i)<o.tenure||c!==o.breaks)return null;let p=o.usable;if(m.kind==="Chain"&&p&&p.current.record!==a?.current.record)
return null;if(!p||m.kind==="Chain")throw new Jt;return{answer:await t(p,m),chain:p,breaks:c}};if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.
length<=M.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=l?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:f}}};var Hg=r=>["Lied","Declined"].includes(`${yi(r)}`),Ji=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;errand=new AbortController;challenge=null;constructor(e){this.router=
e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():
e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&
e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}async pingUntilSilent(e,t){
let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await Ir(M.idleStatusRepeatMs+M.statusPeriodMs,t);let{outcome:o}=await er(s,Xt(0),t);if(o==="Silent"||o==="Fa\
iled")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await er(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"\
Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=Ir(M.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.heed(a,c);if(n.abort(),a.kind===
"Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await er(a=>this.time(e,{...a,isInterim:s},t),t,Ue());n.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.
renew(),a=n.authority?.addresses.join(),c=[...s.sourceLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],{outcome:u,errors:h}=f?await er(m=>s.ask(f,m),t,i,
f):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&u==="Answered"&&n.corroboration.heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.
aborted)return;this.sourceErrors=[...e>0?this.sourceErrors:[],...h];let d=e+1>=c.length;d&&!n.authority&&n.failHopeless(m=>s.usable?Hg(m):!!Vc(this.sourceErrors)),n.tell({type:"Searched",outcome:u,is_last:d})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await er(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},Xt(0),Ue()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var Qi=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new zn)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new Ye(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let m=this.heed(e,h,d);return m&&s.corroboration.askAhead(e,c),m},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof fe))throw h;return this.fail(e,h.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(l);if(n.aborted)return;h===null?this.discard(e,t,f):this.win(e,h,t,f)}catch(h){n.aborted||this.fail(e,[new Ye(u,h)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new Ye(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(f(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:m})=>m(),()=>{}))).catch(d=>{
if(d instanceof zn)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new Ye(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new Ye(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=yi(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var Ng=1.5,ea=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new Ji(this),this.corroboration=new ji(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?Ng:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new Qi(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>bt(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return xi(i,
t.length>0?t:a?e:[])}};function Rd(r,e,t){let[{content:n,annex:s},o]=[e,_i(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&qc(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&qc(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return Td({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return Td(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let h=[...u.losses,n.first_lost];return w(h.length<=M.records,"Settings"),{...u,format:Math.max(u.format,it),seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}
function Td(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),w(Ou(n),"Se\
ttings"),{...r,keys:n}}}}async function _d(r,e,t,n){w(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);w(a,"Shape");let c=pi(r,n.statement);w(o===null,"OtherRequest");let f=new Pr(
r),l=[],{tip:u,settings:h}=a,d=u.tenure;for(let p of n.steps){if(p.kind==="Slots"){let b=f.link(u,p.value,M.slots-l.length);for(let y of b.commits)ff(y,h),y.entry&&(h=Rd(h,y.entry,y.index)),d=y.header.
tenure,l.push(y);u=b.tip}else u=Ug(u,e,p),h=p.settings??h,d=p.header.tenure;w(ci(h)===u.roots.settings,"Settings")}w(s.length===1&&Zt(Ls(u),s[0]),"Head"),w(i>=d,"Tenure"),lf(l),w(an(...h.namings),"Set\
tings"),new rr().check(r,l),f.warrant(u.stream,null,l,n.warrants);let m=await f.finish(),g=Uh(l).filter(({header:p})=>e!=="Heads"||p.class!=="Message");return{statement:c,commits:g.map(m),state:uf(u,h)}}
function Ug(r,e,{subtrees:t,header:n,roots:s}){return w(e!=="Full","Skipped"),w(e==="Messages"?n.messages===r.messages:n.messages>=r.messages,"Skipped"),w(n.stream===r.stream,"Head"),w(n.tenure>=r.tenure,
"Tenure"),w(n.time>=r.time,"Link.Time"),Is(r.group,n,r.tree.fill(n.position,t),s)}var Sf=1e4,Pg=2e3,ta=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Sf*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+Pi.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof Pe)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Pe)throw s.error;if(!(s.error instanceof fe))return null;this.isAnswered=!1;continue}if(Dg(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Sf}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new jn;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>Sf&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:Pg}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+M.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},wi,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let h=l.answer.statement.value,d=h.heads.filter(({stream:m})=>!n.ledger.disputed.has(m));return{shown:{...h,heads:d},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof Pe)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function Dg({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function Bd({floor:r,first:e,joined:t,end:n},s,o,i){return typeof s=="object"?{kind:me(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:Gc(ch(s,r),n)}:s!==void 0?{kind:"Entered",cursor:pr(dr(vt(
s,t),r))}:o?{kind:"Entered",cursor:pr(vt(i,e))}:{kind:"First",cursor:pr(i)}}var Fg=200,ra=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;followed=new Map;opened=null;screens=new Map;breaks=null;delivered=new Map;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession();for(let[o,{messages:i}]of this.cursors.
saved().cursors)this.delivered.set(o,i);this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?ur:zu)(t.screen??50),this.spotChecks=new ta(e,()=>this.wake()),e.spotChecks=this.spotChecks,n.tailing=!0;
let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){
this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({stream:l})=>l)],i=0,a=l=>{i+=l},c=l=>n.open({joins:e,tail:this.mode,expected:o,
windowOf:l},{...t,signal:this.round.signal,heard:a}),f=await c(l=>this.windowOf(l)).catch(l=>{if(!(l instanceof fe)||i<M.bodyBytes)throw l;return c(u=>({...this.windowOf(u),count:0}))});this.opened=f,
this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let l of Bs(this.screen)?f.value.answer.streams:[]){let{stream:u}=l.state.head;this.cursors.
get(u)||this.screens.set(u,await this.wholeScreen(l))}return f}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.numbering.position(e.member.floor)];for(let{page:s}=e;;){let o=Vu(this.screen,s.length,
s.filter(({header:f})=>f.class==="Message").length),i=s[0]?.position??Gn(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,
!0).catch(f=>{if(!(f instanceof he)||Ld(f))throw f});if(c?.page.at(-1)?.index!==me(i)-1n)return s;s=[...c.page,...s]}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.
map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[i,a]of o)this.cursors.move(i,a)}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,spotCheck:()=>this.spotChecks.hasten(),reconnect:()=>{
this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);if(!t)return this.screen;let n={start:me(
this.nextOf(t)),count:this.mode==="Heads"?0:Fg};return this.mode==="Messages"?{kind:"MessagesFrom",...n,end:hi}:{kind:"From",...n}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){
let n=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.mode==="Heads"||n===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}*tellLost(e,t,n){
let s=n===this.breaks?[]:this.parts.requester.losses.lost(t),o=new Map(s.map(({addressed:i})=>[i.stream,{start:0n,end:0n}]));n!==this.breaks&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.
number));for(let{state:i,numbering:a}of n>0||t.current.loss>0?e.streams:[]){let[{stream:c},f=0n]=[i.head,this.delivered.get(i.head.stream)],l=a.keptBefore(vt(f,this.cursors.get(c)?.messages??f));me(l)!==
me(f)&&o.set(c,{start:l,end:f}),this.delivered.set(c,l)}this.breaks=n;for(let[i,a]of o)yield{kind:"Lost",stream:i,...a}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;yield typeof t==
"function"?t():t}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.closed.signal.aborted;){try{n??=yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,ih(this.mode,t||n!==e));
if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){if(!this.round.signal.aborted){if(Ld(i))throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await Ir(Un(++s),this.round.signal).
catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.round.abort(),this.round=new AbortController}}finally{this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open(
[],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){
let e=!this.isUpstreamDown&&!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.
number<=(this.announcedTenure??-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.
isSilent=!1,yield*this.setUpstreamDown(!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{state:c}of e.streams)this.followed.set(c.head.stream,c);for(let[c]of o.saved().
cursors)this.followed.has(c)||(yield()=>this.remove(c));let i=e.streams.map(c=>({view:c,...this.start(c)})),a=({view:c,cursor:f})=>{let{stream:l}=c.state.head;o.progress(l)===void 0?o.move(l,f):n===this.
parts.directory.breaks&&o.move(l,this.start(c).cursor)};for(let c of i.filter(({kind:f})=>f==="Returned"))yield()=>(a(c),{kind:"StreamRemoved",stream:c.view.state.head.stream});yield()=>(i.forEach(a),
{kind:"Snapshot",snapshot:e}),yield*this.announce();for(let{view:c,cursor:f}of i){let[{state:l,numbering:u},h]=[c,this.screens.get(c.state.head.stream)],d=this.nextOf(f);if(!(this.mode==="Heads"&&!(h?.[0]&&
h[0].position<=d))){for await(let m of this.backlog(c,h??c.page,d)){let[g,p]=[d,m.at(-1)];if(!p||this.wouldSkip(p.stream,g))return!1;yield()=>this.deliver(s,m,l,g,p),d=u.renumbered(p.position+1n)}if(d<
Gn(c))return!1}}return i.some(({view:c})=>this.wouldSkip(c.state.head.stream,Gn(c)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.
head],a=l=>s.position(l),c=Bs(this.screen)?this.screens.get(o)?.[0]?.position??Gn(e):a(Fn(this.screen,n.floor,i+1n).start),f={floor:a(n.floor),first:a(e.firstJoined),joined:a(n.joined),end:Gn(e)};return Bd(
f,fh(t.progress(o),s),t.isResumed,c)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),
[a,c]=[t.filter(({position:h})=>h>=n),Gn(e)],f=o.position((a.at(-1)?.index??s.position)+1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let h of l)for await(let d of h){if(d[0]?.position!==u)return;
u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],f=p=>ln(p,c)||p.entry&&Cr(p.entry)===c,l=t.filter(p=>this.mode==="Full"||
!p.isSkippable||f(p)),u=this.cursors.get(i)??pr(s),h=oh(u,e,s,a+1n,l);this.cursors.move(i,h),this.delivered.set(i,h.messages),this.parts.requester.losses.notePurges(l);let d=({header:p})=>p.class==="M\
essage"||p.class==="Purge",m=new Set(l.filter(p=>ah(u,h,p.position,d(p)))),g=l.filter(p=>!m.has(p)&&!d(p)&&!p.isSkippable);return{kind:"Commits",stream:i,commits:[...m],notices:g,end:a+1n,state:n}}remove(e){
return this.followed.delete(e),this.cursors.move(e,this.cursors.get(e)?.messages??this.cursors.progress(e)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.round,s;for(;;){let o=this.
spotChecks.poll(this.followed,n);if(yield*this.tellReachable(),o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((f,l)=>{this.wake=
()=>f(null),s?.then(u=>f({frame:u}),l)}),c=await Nn(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:n,reader:s,user:o}=this.
parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let f=yield*this.nextFrame(e,c?M.idleStatusPeriodMs:M.statusPeriodMs),l=t.chain??i;if(!f&&l.
current.number>i.current.number)return;if(!f)throw new Error("the server ended the tail");if(c=f.kind==="Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new lt(f.value);if(f.kind==="Chain"&&
t.learn(f.value),this.breaks!==t.breaks)return;if(f.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"Offers"}),yield*this.announce(),
f.kind==="Chain"||f.kind==="Status"||f.kind==="Offers")continue;if(!e.isViaHome&&f.kind==="Tail"&&f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(f.statement.value.heads[0]))continue;
let{statement:u,commits:h,state:d}=await _d(l,this.mode,this.followed,f);if(this.breaks!==t.breaks)return;let{stream:m}=d.head;n.ledger.record(l,u,h),n.ledger.hindsight.check(l,h);let g=(this.followed.
get(m)??d).head,[p,b]=[je(l.current,g.position+1n),je(l.current,d.head.position)];this.followed.set(m,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},g,h);let y=h.find(({entry:x})=>x&&Cr(x)===
o.key.public);if(this.wouldSkip(m,p))return;if(y){let x=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver("Full",x,d,p,y),this.spotChecks.noteRemoval(Ni(y)),yield()=>this.remove(m)}else p<=b&&(yield()=>this.
deliver(this.mode,h,d,p,{stream:m,position:b}))}}};function Gn({state:r,numbering:e}){return e.position(r.head.position+1n)}function Ld(r){return r instanceof he?r.refusal!=="NoAccess":[yt,Ut,Pe].some(
e=>r instanceof e)}var jg=16,$s={ms:1e3,leastBytes:65536,mostBytes:983040},na=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=$s.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}submit(e,t){let n={enter:null};return this.calls.push(n),new Promise((s,o)=>{let i=a=>{n.enter=a,queueMicrotask(()=>this.flush())};e.then(a=>i(c=>s(Promise.all(a.map(f=>this.add(f,n,t,c))))),a=>i(()=>o(
a)))})}add(e,t,n,s){return new Promise((o,i)=>{let a=de(Lt,e),c=Fe(no(a)),f=this.unanswered.get(c)??{name:c,entry:e,leaving:n,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,f),f.callers.
push({call:t,resolve:o,reject:i}),f.since=s})}flush(){let e=performance.now();for(;this.calls[0]?.enter;)this.calls.shift()?.enter?.(e);if(this.requests.size>=jg)return;let t=[...this.requests].reduce(
(a,{bytes:c})=>a-c,this.windowBytes),n=[],s=0;for(let a of this.unanswered.values()){let c=n.length===0&&this.requests.size===0;if(n[0]?.metFull||n.length===M.entries||s+a.bytes>t&&!c)break;n.push(a),
s+=a.bytes}let o=new Set([...this.requests].flatMap(a=>a.writes)),i=Math.min(...n.filter(a=>!o.has(a)).map(a=>a.since));i<1/0&&this.run({writes:n,bytes:s,cancel:new AbortController},i)}async run(e,t){
let{signal:n}=e.cancel;this.requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,leaving:a})=>a?[i.stream]:[])))try{await this.carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){
if(n.aborted)return;let a=e.writes.filter(({entry:c,leaving:f})=>f&&c.stream===o);return this.fail(i instanceof fe&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({
writes:e,bytes:t,cancel:n},s){let[o,i]=[e.filter(({callers:a})=>a.length>0),performance.now()];if(o.length!==0){for(let a of o)[a.entry,a.leaving]=[a.leaving?.(a.entry)??a.entry,null];try{let a=await this.
carrier.send(o.map(({entry:f})=>f),n.signal,s+this.timeLimitMs-i+1);for(let[f,l]of o.slice(0,a.length).entries())for(let{resolve:u}of this.take(l))u(a[f]);let c=t*$s.ms/Math.max(this.restartLimits()-i,
1);this.windowBytes=Math.min(Math.max(c,$s.leastBytes),$s.mostBytes)}catch(a){if(n.signal.aborted)return;if(!(a instanceof Ut))this.fail(this.overdue(s)??o,a);else if(o.length===1)this.fail(o,a);else for(let c of o)
c.metFull=!0}}}restartLimits(){let e=performance.now();for(let t of this.unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.
length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(
e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.values()].filter(({callers:o})=>o.every(({call:i})=>n.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.
windowBytes=$s.leastBytes}take(e){return e.callers.length>0&&this.unanswered.delete(e.name),e.callers.splice(0)}};var Id=5,xr=class r{id;parts;writes;timing;lastTurn=Promise.resolve();constructor(e,t,n,s={tenure:0}){this.id=t,de(E,t);for(let f of n)de(Qe,f);let o=new Ti(e,t,f=>Wc(this.parts,f).length>0);o.expect(
0,n),o.want(s);let i=new ea(e,o,(f,l)=>a.askTime(f,l)),a=new Zi(e,o,i);this.timing=new Wn(e.timeLimitMs),this.writes=new na({makeRoom:(f,l,u)=>this.parts.reader.makeRoomForReceipt(f,l,u),send:(f,l,u)=>a.
submit(f,{signal:l,limitMs:u},!0)},e.timeLimitMs);let c=new $n;this.parts={user:e,directory:o,requester:a,reader:new Ki(a,c),cursors:c},o.crossed=(f,l)=>this.parts.reader.crossLoss(f,l)}static restore(e,t){
let n=mf(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.restore(n),s.parts.requester.
losses.merge(n.losses),a.merge(n),s}save(){let{directory:e,reader:t,cursors:n}=this.parts;return ed({group:this.id,chain:e.known,hints:e.savedHints,silences:[...e.silences],...t.saved(),...n.saved(),losses:this.
parts.requester.losses.saved()})}merge(e){let t=mf(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");try{t.chain.records.length>0&&this.parts.directory.learn(t.chain)}catch(i){
if(i instanceof Nr||i instanceof Jt)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(i)<t.chain.records.length);s.merge(t.losses),
n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t),this.parts.cursors.merge(t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.
directory.card}get evidence(){return this.parts.directory.evidence??this.parts.requester.ledger.proof?.evidence??null}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??this.parts.directory.
locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??Ue()),!0);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{let a=new Ot(i),c=a.sign(A.admission({group:this.id,
stream:o,user:n.key.public})),f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};return this.signNow(o,{kind:"Join",invite:a.public,proof:c,profile:f},0)});return this.follow(t,
s)}resume(e={}){return this.follow(e,[])}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe(Ue())}read(e,t){return this.parts.reader.read(e,t,Ue())}pages(e,t=0n,n=2n**
53n){return this.parts.reader.pages(e,t,n,Ue())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,Ue(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>
0&&(yield o)}}list(e,t){return this.parts.reader.list(e,t,Ue())}async own(e,t){let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},th,{signal:Ue()});return s(),n.answer.own}offers(){
return this.parts.reader.offers(Ue())}lost(){return this.chain?this.parts.requester.losses.lost(this.chain):[]}repeat(e){return cd(this,this.parts.requester.losses,e)}dismiss(e){this.parts.requester.losses.
dismiss(e)}async announceKeys(){let{key:e,home:t,timeLimitMs:n}=this.parts.user;if(await this.laterKey(n)!==null)throw new he("WrongKey");try{e.credential&&t&&await this.write(this.id,{kind:"SetHome",
value:t.server})}catch(s){if(!(s instanceof Hr))throw s}await nf(this.parts,await this.snapshot())}laterKey(e){return this.parts.requester.presentKey({signal:Ue(),limitMs:e})}sendText(e,t){return this.
write(e,{kind:"Message",content_type:"text/plain",body:vr(t)})}async write(e,t){if(t.kind==="Purge")return this.purge(e,t);if(!Dn(t))return this.writeSigned(this.sign(e,t));for(let n=0;;n++){let s=this.
writeSigned(this.lastTurn.then(()=>this.sign(e,t)));this.lastTurn=s.catch(()=>{});try{return await s}catch(o){if(!(o instanceof he&&o.refusal==="WrongTurn"&&n<Id))throw o}}}async purge(e,t){try{return await this.
writeSigned(this.sign(e,t))}catch(n){if(!(n instanceof he&&n.refusal==="NoSuchTarget"&&this.chain?.current.loss))throw n;await this.read(e,ur(0));let s=xf(this.parts.requester.losses,e,t);if(!s||String(
de(wo,s))===String(de(wo,t)))throw n;return this.purge(e,s)}}async writeSigned(e){let{requester:t}=this.parts,n=[],s=a=>{let{content:c,annex:f,salt:l}=a.entry;return n[0]=t.isStale(a)?this.signNow(a.stream,
c,f.turn,l):a,n[0]},o=e.then(a=>[a]),[i="Misplaced"]=await this.commit(o,s,n);if(typeof i=="string")throw Qt(n[0],i);return i}async sign(e,t){Cd(t),de(E,e);let{requester:n,reader:s}=this.parts;if(Ts(t)){
let{state:c}=await this.read(e,ur(0));return this.signNow(e,t,null,Du(c.tip.tree.size))}let o=c=>Dn(t)?n.learnTime(c):s.probe(c);if(n.time.isKnown||await this.timing.untilDone(()=>n.time.isKnown?null:
o,Ue()),!Dn(t))return this.signNow(e,t,null);let i=this.signNow(e,t,li),a=await n.turnFor(i,{signal:Ue()});return a===null?i:this.signNow(e,t,a)}signNow(e,t,n,s){let{user:o,requester:i}=this.parts,a=o.
key.signerOf(t,e===this.id);return ju(o.key,this.id,e,t,i.deadline(),{...as,turn:n,signer:a},s)}async submit(e){if(e.length<1||e.length>M.entries)throw new RangeError(`submit 1 to ${M.entries} entries`);
for(let t of e)Cd(t.entry.content),de(Lt,t);return this.commit(Promise.resolve(e),t=>t,e)}async commit(e,t,n){let s=await this.writes.submit(e,t).catch(o=>{let i=[fe,xt,yt,Ut].some(a=>o instanceof a);
throw n.length>0&&i&&o instanceof Error?new Rt(n,o):o});for(let o of s)typeof o!="string"&&this.parts.spotChecks?.noteReceipt({...o,position:me(o.position)});return s}async reachTenureOf(e,t,n=!1){if(e.
group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.
take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),rh(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),i}async follow(e,t){let n=new ra(this.parts,e),s=async o=>{let i=await n.
open(o);return this.parts.requester.losses.noteJoins(i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let f=0;f<Id;f++){let{refusals:l,statement:u}=i.value.answer,h=o.map((d,m)=>{let g=Yi(
l[m]??null)?d.entry.annex.turn:yo(u.value.verdicts[m]);return g===null?d:this.signNow(d.stream,d.entry.content,g)});if(h.every((d,m)=>d===o[m]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.
answer;if(a.length===0)throw o[0]&&c[0]?Qt(o[0],c[0]):new he("NoAccess");return await kh(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};function Cd(r){if(!Yo(r))throw new RangeError(
"the content is beyond the protocol's limits")}async function Af({home:r,timeLimitMs:e},t){if(!r)return null;let n=t.recovery(),s=n.signed(A.recall,{home:r.server,recovery:n.public});try{return(await gr(r,{kind:"Recall",value:s},"Vault",e)).value}catch(o){
throw bt(o,"NotRegistered")?new ft("NoAccount"):o}}async function Of({key:r,home:e,timeLimitMs:t},n,s){let o=r.vault(n);if(!e||!o)return;let i=s.length>0?M.vaultNotes:1/0,a={...o,notes:o.notes.slice(0,
i),groups:s.slice(0,i)},c=r.signed(A.deposit,{home:e.server,vault:a});await gr(e,{kind:"Deposit",value:c},"Done",t).catch(f=>{throw bt(f,"NotAllowed")?new ft("Outdated"):f})}async function Hd({key:r,home:e,
timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=s.signed(A.unregistration,{user:r.public,home:e.server,handle:n});
try{return void await gr(e,{kind:"Unregister",value:o},"Done",t)}catch(i){if(!bt(i,"NotAllowed"))throw i}}throw new ft(r.phrase?"Outdated":"NeedsPhrase")}function Mf({id:r,card:e}){let t=(e?[e.value.hint]:
[]).filter(n=>de(Qe,n).length<=M.noteBytes/2);return{kind:"Group",id:r,hints:t}}function Tf(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)
n.delete(s);return[...e.map(s=>xr.restore(r,s.save())),...[...n].map(([s,o])=>new xr(r,s,o))]}var qg=64;async function Rf(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=
await e(i)};return await Promise.all(Array.from({length:qg},s)),t}var $g=1024,Xn=class r{options;user;constructor(e){this.options=e;let{key:t,transport:n,home:s,name:o="",timeLimitMs:i=2e4,spotCheckAfterMs:a=6e4,vouches:c=!0,protectsOwnership:f=!0}=e;if(!st(o,M.labelBytes))
throw new RangeError(`a name has at most ${M.labelBytes} bytes`);if(!(a>0))throw new RangeError("spotCheckAfterMs must be more than 0");let l=s?new Hs(n,s.server,n.addresses(s)):null,[u,h]=[new Ei(n,l!==
null),new ii(l,i)],d=s?.addresses&&{server:s.server,addresses:s.addresses},m=d&&rn(d)?d:null;this.user={key:t instanceof jt?t:jt.import(t.exportSeed()),name:o,home:l,homeHint:m,links:u,cards:new Map,dispatcher:h,
timeLimitMs:i,spotCheckAfterMs:a,vouches:c,protectsOwnership:f}}async register(e){let{key:t,home:n,dispatcher:s,timeLimitMs:o}=this.user;if(!n)throw new RangeError("the client has no home");let i=t.signed(
A.registration,{user:t.public,home:n.server,handle:e,certificate:t.credential});await gr(n,{kind:"Register",value:i},"Done",o),s.tellAll({type:"Mended"})}unregister(e){return Hd(this.user,e)}get keyring(){
return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r({...t,key:e.recovery()}),s=await Af(n.user,e),o=n.withKeys(jt.restore(e,s));return o.withGroups(
[],s?o.keyring.open(s):[])}deposit(e,t){return Of(this.user,[{kind:"Handle",value:e},...t.map(Mf)],[])}async replacement(e){let{keyring:t,user:n}=this,{phrase:s}=t;if(!s)throw new ft("NeedsPhrase");let[
o,i]=await Af(n,s).then(u=>[jt.restore(s,u).keys.number,u?t.open(u):[]]).catch(()=>[0,[]]),[a,c]=[Tf(n,e,i),Math.max(o,t.keys.number)],l=(await Rf(a,u=>u.laterKey(rf).catch(()=>null))).map(u=>u!==null&&
u-c<=$g?u:0);return this.withKeys(t.replacement(Math.max(c,...l))).withGroups(a,i)}async announceKeys(e){let[t,n]=[e.map(({id:o})=>o),new Map],s=Of(this.user,e.map(Mf),t).then(()=>null,o=>o);return await Rf(
e,o=>o.announceKeys().catch(i=>{n.set(o.id,i)})),{home:await s,groups:n}}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:Tf(this.user,e,t),handle:n}}async join(e,t){
let n=Hn(e),s=new xr(this.user,n.group,[],n);return{group:s,session:await s.join(n,t)}}group(e,t=[]){return new xr(this.user,e,t)}restore(e){return xr.restore(this.user,e)}};var Ks=class{addresses({web:e}){return e&&Kg(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+dh,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function Kg(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function W(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function ze(r,e,...t){let n=W("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function Nd(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function ne(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function Ae(r){return W("bdi","",r)}function jr(r){let e=W("code","",r.slice(0,8));return e.title=r,e}function Ve(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function Ud(){
let{port1:r,port2:e}=new MessageChannel;return new Promise(t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var Pd={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},sa=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Pd))this.lines.
set(e,Object.assign(W("li",""),{id:`check-${e}`})),this.set(e,"waiting");ne("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),s?.replaceChildren(
W("strong","",Pd[e],W("span","unseen",`: ${t}. `)),W("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.set(e,"failed")}server(e){let t=this.serverNames.get(e),n=W(
"span","who",...t?[Ae(t)," "]:[],jr(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.set(s,t.value.name);for(let o of document.querySelectorAll(`\
[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${Ve(e.records.length,"signed record")} from that id`);let n=e.tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.
copied===null?"sealed":"ended by a loss",a=s===e.current.number;return W("li",a?"current":"",this.server(o),W("small","",`Tenure ${s}, ${a?"governs now":i}`))});ne("tenures").replaceChildren(...n)}showSnapshot({
statement:e,streams:t}){this.set("snapshot","passed",`${Ve(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var _f="guildhall.group.";function Fd(){navigator.storage?.persist()}function oa(){return localStorage.getItem("guildhall.name")??""}function jd(r){localStorage.setItem("guildhall.name",r)}function hn(){return Object.keys(localStorage).
filter(e=>e.startsWith(_f)).sort().map(e=>JSON.parse(localStorage.getItem(e)??""))}var Yn=class{group;stored;name;state="ready";constructor(e,t){this.stored=Dd(t),this.name=this.stored?.name,this.group=
this.stored?e.restore(this.stored.saved):e.group(t);let n=()=>this.state==="owed"&&this.save();addEventListener("pagehide",n),document.addEventListener("visibilitychange",n)}save(){let{group:e,name:t}=this;
if(t===void 0)return;let n=Dd(e.id);try{n&&n.saved!==this.stored?.saved&&e.merge(n.saved)}catch{return}this.stored={id:e.id,name:t,saved:e.save()},localStorage.setItem(_f+e.id,JSON.stringify(this.stored))}saveSoon(){
if(this.state!=="ready"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},1e3)}};function Dd(r){return JSON.parse(
localStorage.getItem(_f+r)??"null")}function Jn(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:$d(jt.generate())}function Zn(r){return localStorage.setItem(
"guildhall.keys",JSON.stringify(r)),r}function $d(r){return Zn({keyring:r.export(),unsaved:r.phrase?.words()})}function $t(){return jt.import(Jn().keyring)}function ca(){return Jn().unsaved}function ia(r){
return hn().map(({saved:e})=>r.restore(e))}function qd({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not take the change, and your earlier key may still work there`);if(r)
throw r}var zs=class{options;constructor(e){this.options={home:{...e,web:new URL(".",location.href).href},transport:new Ks}}client(e=""){return new Xn({...this.options,key:$t(),name:e,protectsOwnership:!ca()})}async register(e){
await e.register(aa(e)).catch(t=>{if(!(t instanceof lt&&t.problem.kind==="HandleTaken"))throw t})}async list(e,t){let n=[...new Set([t.id,...hn().map(({id:s})=>s)])].sort().join();Jn().listed===n||!e.
keyring.certificate||(await e.deposit(aa(e),[t,...ia(e)]),Zn({...Jn(),listed:n}))}async addPhrase(){let e=Jn();$d($t().withRecovery());let t=this.client();await t.deposit(aa(t),[]).catch(n=>{throw n instanceof
ft&&Zn(e),n}),qd(await t.announceKeys(ia(t)))}async confirmSaved(e){let t=this.client();t.keyring.unlocked(Gt.parse(e)),await this.register(t),await t.deposit(aa(t),ia(t)),Zn({...Jn(),unsaved:void 0})}async replaceKey(e){
let t=this.client().withKeys($t().unlocked(Gt.parse(e))),{client:n,groups:s}=await t.replacement(ia(t));Zn({keyring:n.keyring.export()}),qd(await n.announceKeys(s))}async restore(e){let[{client:t,groups:n},
s]=[await Xn.recover(Gt.parse(e),this.options),$t()],o=s.public===t.keyring.public;if(!o&&hn().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profi\
le");Zn({keyring:(o&&s.keys.number>t.keyring.keys.number?s:t.keyring).export()});let i=async a=>{let c=await a.snapshot().catch(()=>null),f=new Yn(t,a.id);f.group.merge(a.save()),f.name=c?c.streams[0]?.
state.settings.name:f.name??a.id.slice(0,8),f.save()};await Promise.all(n.map(i))}};function aa({keyring:r}){return`web-${r.public.slice(0,16)}`}var zg={InviteInvalid:"This invite has expired, is used up or was revoked, or its circle has banned you or is holding it back. Ask for a new one.",WrongKey:"The key in this browser has been replaced. \
Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. To come in, you need an invite."};function Vs(r){return(r instanceof fe?r.errors.
map(({cause:t})=>t):[r]).find(t=>t instanceof _e)}function Bf(r,e){return r instanceof fe&&r.errors.some(({cause:t})=>t instanceof lt&&t.problem.kind===e)}function qr(r){let e=r instanceof he&&zg[r.refusal];
if(e)return e;if(r instanceof lt&&r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";let t=r instanceof Rt?r.cause:r;if(t instanceof Ut)return"\
The server is full. Members can still read, leave and delete. Ask its operator for more room.";let n=a=>Bf(t,a),s=r instanceof Rt?"No receipt came, so that may or may not be saved. ":"";if(n("Full"))return`${s}\
Your home says that the group's server is full. Ask its operator for more room.`;if(n("Stopped"))return`${s}Your home says that the group is stopped. Ask the operator of its server.`;if(r instanceof Rt)
return t instanceof xt||t instanceof yt?s+qr(t):s.trim();if(r instanceof lt&&r.problem.kind==="NotAllowed")return`This server does not let you register. Ask its operator to allow your key: ${$t().public}`;
let o=Vs(r);if(o)return`A server's answer failed the check \u201C${o.failure}\u201D, and was thrown away.`;if(r instanceof fe)return"No server could answer for this group. Try again in a moment.";let i=r instanceof
Error?r.message:String(r);return`${i.charAt(0).toUpperCase()}${i.slice(1)}.`}function mt(r){let e=ne("problem");e.replaceChildren(qr(r));let t=r instanceof Pe&&r.evidence;t&&e.append(ze("link",()=>Vg(
t),"Save the evidence"))}async function Qn(r,e){r.inert=!0;try{await e()}catch(t){r.inert=!1,mt(t)}}function dn(){ne("problem").replaceChildren()}function Vg(r){let e=URL.createObjectURL(new Blob([new Uint8Array(
r)]));Object.assign(document.createElement("a"),{href:e,download:"fork.evidence"}).click()}var fa=class{constructor(e,t){this.stream=e;this.send=t;this.box.value="";let n=ne("compose");n.addEventListener("keydown",s=>{s.target!==this.box||s.key!=="Enter"||s.shiftKey||s.isComposing||(s.preventDefault(),
n.requestSubmit())}),n.addEventListener("submit",s=>{s.preventDefault(),this.box.value.trim()&&this.submit()})}stream;send;box=ne("draft");drafts=new Map;focus(){this.box.focus()}show(e){this.drafts.set(
this.stream,this.box.value),this.stream=e;let t=this.box.cloneNode();t.value=this.drafts.get(e)??"",this.box.replaceWith(t),this.box=t}close(){ne("compose").hidden=!this.box.value}submit(){dn();try{if(new TextEncoder().
encode(this.box.value).length>M.bodyBytes)throw new RangeError(`a message has at most ${Ve(M.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.box.value=""}catch(e){mt(e)}}};var Wg={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},Gg="This group cannot be reached. It will catch up by itself.",Xg="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[Yg,Zg]=[5,2e3],la=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${qr(e.cause)}`,this.isOut||=e.cause instanceof fe||e.cause instanceof
xt,this.isBroken||=["Rollback","Fork"].includes(Vs(e.cause)?.failure??""),Bf(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}checkHistory(){if(this.isBroken)throw new Error("not\
hing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.now()/1e3+this.offsetS-e>Yg?setTimeout(
t,Zg):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof fe||mt(e)),this.isRegistering=!1)}setAwaited(e){this.awaited=e,this.draw()}end(){
this.ended.abort(),ne("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${Xg}.`:this.isOut?Gg:"";ne("outage").textContent!==
e&&(ne("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&Wg[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.set("tail",n?"running":"passed",n??
"Each commit links to the last")}};var Kd=5;function Jg({addressed:r}){let{content:e}=r.entry;return e.kind==="Message"&&/^text\//i.test(e.content_type)?Ae(new TextDecoder().decode(e.body).slice(0,80)):`a ${e.kind.toLowerCase()}`}var ua=class{constructor(e,t){
this.group=e;this.keep=t}group;keep;root=Object.assign(W("div","offer"),{id:"lost",hidden:!0});draw(){let e=this.group.lost();this.root.hidden=e.length===0;let t=e.slice(0,Kd).flatMap((i,a)=>[a>0?", ":
"",Jg(i)]),n=ze("link",()=>Qn(n,()=>this.each(e,i=>this.group.repeat(i))),"Send again"),s=ze("link",()=>this.each(e,i=>this.group.dismiss(i)),"Dismiss"),o=[`The server has lost ${Ve(e.length,"commit")}\
 of yours: `,...t];this.root.replaceChildren(W("p","",...o,e.length>Kd?", and more. ":". ",n," ",s))}async each(e,t){try{for(let n of e)await t(n)}finally{this.keep(),this.draw()}}};var ha=class{lines=new Map;show(e,...t){this.drop(e);let n=W("span","",...t);n.addEventListener("click",()=>this.drop(e)),this.lines.set(e,n),ne("notice").append(n)}drop(e){this.lines.get(e)?.remove(),
this.lines.delete(e)}};var Qg=2e3;async function es(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,Qg*(1+Math.random())));try{return await r()}catch(n){if(!(n instanceof fe||n instanceof xt)||Vs(n))throw n;e(n),await t}}}var ew=20,da=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=W("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await es(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,ew),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[W("li","offer",`and ${Ve(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await Qn(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>ze("l\
ink",()=>s(a),a)),i=W("li","offer",W("span","",this.people.label(n)," offers you a place in ",Ae(t)),...o);return i}};var pa=class{constructor(e,t){this.group=e;this.screen=t;addEventListener("beforeunload",n=>{[...this.messages].some(({position:s})=>s===null)&&n.preventDefault()})}group;screen;messages=new Set;asks=new Map;waiters=new Set;add(e,t,n){
let s=W("li",""),o={stream:e,streamName:t,text:n,row:s,state:"waiting",signed:null,position:null};this.messages.add(o),ne("outbox").append(s),this.enqueue(o)}saw(e){for(let t of this.messages)t.position??=
e.find(({header:n})=>n.author===t.signed?.author)?.position??null}settle(){let e=null;for(let t of this.messages){let{stream:n,streamName:s,position:o,row:i}=t;if(o===null){t.state==="waiting"&&(e??="\
receipt");continue}let a=this.screen.shown(n);if(!a||o<a.floor){let c=["Saved in ",Ae(s),", where you can no longer read it."];i.className!=="unreadable"&&this.draw(t,"unreadable",...c,this.remover(t,
"Dismiss"))}else o<a.end?(this.remove(t),this.screen.reveal(n)):(e="tail",i.className!=="saved"&&this.draw(t,"saved","Saved in ",Ae(s)))}this.screen.setAwaited(e);for(let t of this.waiters)t()}unsaved(e,t){
return[...this.messages].filter(n=>n.stream===e&&n.position===null&&n.state===t)}enqueue(e){e.state="held";let t=this.unsaved(e.stream,"held");for(let s of t.slice(0,t.indexOf(e)+1))s.state="waiting",
this.draw(s,"waiting","Sending to ",Ae(s.streamName));let n=this.asks.get(e.stream);this.asks.set(e.stream,(n??0)+1),this.settle(),n===void 0&&this.drain(e.stream)}async drain(e){for(;;){let[[t],n]=[this.
unsaved(e,"waiting"),this.asks.get(e)];if(!t)break;try{await this.send(t)}catch(s){t.state==="dropped"?this.fail(t,s):t.position===null&&n===this.asks.get(e)&&this.hold(e,s)}this.settle()}this.asks.delete(
e)}async send(e){let{stream:t,text:n}=e;if(!e.signed){let i=new TextEncoder().encode(n),a=await this.group.sign(t,{kind:"Message",content_type:"text/plain",body:i}),c=A.author([a.entry.author,A.salt(a.
entry.salt)]);e.signed={entry:a,author:c,joined:this.screen.shown(t)?.joined}}let{signed:s}=e,[o="Misplaced"]=await this.group.submit([s.entry]);if(typeof o!="string")e.position=o.position,this.screen.
keepReceipt();else if(o==="DeadlinePassed"&&await this.wouldHaveShown(t,s))e.signed=null;else{let i=Qt(s.entry,o);throw o!=="Unsettled"&&(e.state="dropped"),(i instanceof he||o==="DeadlinePassed")&&(e.
signed=null),i}}async wouldHaveShown(e,{joined:t}){let{streams:n}=await this.group.snapshot(),s=n.find(({state:i})=>i.head.stream===e);if(!s)return!1;let o=s.numbering.position(s.state.head.position);
return new Promise(i=>{let a=()=>{let c=this.screen.shown(e),f=c!==null&&c.joined===t;f&&c.end<=o||(this.waiters.delete(a),i(f))};this.waiters.add(a),a()})}hold(e,t){for(let n of this.unsaved(e,"waiti\
ng"))n.state="held",this.fail(n,t);t instanceof Rt&&this.screen.doubtTail()}fail(e,t){if(e.position!==null)return;t instanceof Rt||t instanceof he||t instanceof Hr||mt(t);let s=e.state==="held"&&!e.signed?
"Not sent yet.":qr(t),o=[ze("link",()=>this.enqueue(e),"Send again"),this.remover(e,"Discard")];this.draw(e,"failed","To ",Ae(e.streamName),`: ${s}`,...o)}remover(e,t){return ze("link",()=>this.remove(
e),t)}draw({row:e,text:t},n,...s){e.className=n,e.replaceChildren(W("p","unsent",Ae(t)),W("small","",...s))}remove(e){this.messages.delete(e),e.row.remove()}};var ma=class{names=new Map;isDrawn=!0;label(e){let t=W("span","who",Ae(this.nameOf(e))," ",jr(e));return t.dataset.key=e,t}avatar(e){let t=W("span","avatar",this.initialOf(e));return t.style.setProperty(
"--hue",String(Number.parseInt(e.slice(0,4),16)%360)),t.dataset.key=e,t.ariaHidden="true",t}learn(e){for(let{entry:t,position:n}of e){let s=t?.content,o=s?.kind==="SetProfile"?s.value:s&&"profile"in s&&
s.profile;t&&o&&this.setName(t.author,o.name,n),t&&s?.kind==="SetName"&&this.setName(t.author,s.value,n)}this.draw()}doubtNames(){for(let e of this.names.values())e.since=0n}setName(e,t,n){n<(this.names.
get(e)?.since??0n)||(this.names.set(e,{name:t,since:n}),this.isDrawn=!1)}draw(){if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector(
"bdi"),s=n?this.nameOf(t):this.initialOf(t);(n??e).textContent!==s&&((n??e).textContent=s)}}}nameOf(e){return this.names.get(e)?.name||"someone"}initialOf(e){return([...this.nameOf(e)][0]??"").toUpperCase()}};var tw=5e3,rw=40,zd={Owner:0,Moderator:1,Member:2},Ws=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listedAt=null;early=null;async load(e){
if(this.listedAt!==null||this.early)return;let t=[];this.early=t;try{this.roles=await es(()=>this.list(e)),this.listedAt=e;for(let n of t)this.apply(n);this.onChange()}catch(n){n instanceof he||mt(n)}
this.early=null}learn(e){let t=e.filter(({header:n})=>n.class==="State");this.early?.push(...t);for(let n of t)this.apply(n);t.length>0&&this.onChange()}rows(e){let t=[...this.roles].sort(([,o],[,i])=>zd[o]-
zd[i]).slice(0,rw),n=t.map(([o,i])=>W("li","",this.people.label(o),i==="Member"?"":W("small","",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,W("li","more",`and ${Ve(s,"other")}`)]:
n}async list(e){let t=new Map;for await(let[n,{role:s,profile:o}]of this.group.list(this.stream,"Roster"))if(this.stream===this.group.id&&this.people.setName(n,o.name,e),t.set(n,s).size>=tw)break;return t}apply({
entry:e,position:t}){if(!e||this.listedAt===null||t<=this.listedAt)return;let{author:n,content:s}=e;this.listedAt=t,(s.kind==="Join"||s.kind==="Accept")&&this.roles.set(n,"Member"),s.kind==="Add"&&this.
roles.set(s.user,"Member"),s.kind==="Leave"&&this.roles.delete(n),(s.kind==="Kick"||s.kind==="Ban"||s.kind==="Removal")&&this.roles.delete(s.user),s.kind==="SetRole"&&this.roles.set(s.user,s.role),s.kind===
"PassOwnership"&&this.roles.has(n)&&this.roles.set(n,"Moderator"),s.kind==="PassOwnership"&&this.roles.set(s.user,"Owner")}};var ga=class{root;choose;name=Ae("");unread=W("span","unread");constructor(e,t){this.choose=ze(e,t,this.name),this.root=W("li","",this.choose)}draw(e,t,n){this.name.textContent!==e&&(this.name.textContent=
e),this.unread.textContent=`${t}`,t===0?this.unread.remove():this.unread.parentNode||this.choose.append(this.unread),this.choose.ariaCurrent=String(n)}};var nw=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),sw=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"});function wa(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=W(
"span","stamp",`${nw.format(o)} \xB7 #${e}`);return i.title=`${sw.format(o)}
Commit ${t}
Tenure ${n.tenure}`,W("li",r,...s,i)}function Lf(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return wa("withheld",r,W("p","",W("strong","","Withheld."),t))}function Vd(r,e){
if(!r.entry)return Lf(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){let c=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];
return wa("seal",r,W("p","",W("strong","","Handoff."),...c))}if(n.kind!=="Message")return wa("event",r,W("p","",...ow(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?W("p","text",new TextDecoder().
decode(n.body)):W("p","opaque",`${Ve(n.body.length,"byte")} of `,Ae(n.content_type));i.dir="auto";let a=W("div","",s.label(t));if(t===e.me){let c=ze("link retract",()=>Qn(c,()=>e.retract(r)),"Retract");
a.append(c)}return wa("message",r,s.avatar(t),W("div","body",a,i))}function ow(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",Ae(r.name)];case"Join":return[e," joined"];case"\
Add":return[e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":return[
t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["This circle is empty, and\
 closed"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",t.label(r.user)];case"\
SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed\
 their profile"];case"Set":return[e,...aw(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" paused an invite":" re\
sumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[e,` purged ${r.ranges.
map(({start:s,end:o})=>o>s+1n?`#${s} to #${o-1n}`:`#${s}`).join(", ")}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user)," is no longer in the grou\
p"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went on from a copy. Anythi\
ng from #${r.first_lost} until here is lost.`];case"HandoffAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function iw({kind:r,value:e}){let t=e?
"only moderators":"every member";switch(r){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${Ve(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return`\
 let ${t} make circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Closed":return e?
" closed the group":" opened the group again"}}function aw(r){switch(r.kind){case"Name":return[" renamed this to ",Ae(r.value)];case"Topic":return[" set the topic: ",Ae(r.value)];case"History":return[
r.value==="Full"?" opened history from here on to newcomers":" closed history to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${Ve(r.value,"seco\
nd")}`];case"KeysOpen":return[` let ${r.value?"every member":"only moderators"} set application keys`];case"Rule":return[iw(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",Ae(r.
name)]}}var cw=1e3,fw=80,ya=class{constructor(e,t,n){this.member=e;this.context=t;this.readBefore=n;this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&
this.scrollToEnd()).observe(this.root)}member;context;readBefore;top=W("div","top");list=W("ol","");root=W("div","timeline",this.top,this.list);rows=[];endPx=0;purgesWhileLoading=null;get isAtEnd(){return this.
root.scrollHeight-this.root.scrollTop-this.root.clientHeight<fw}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop}get covered(){
let{floor:e,joined:t}=this.member;return{floor:e,joined:t,end:(this.rows.at(-1)?.commit.position??e-1n)+1n}}append(e){let t=this.isFollowing,n=this.rowsOf(e);this.list.append(...n.map(({shown:o})=>o)),
this.rows.push(...n);let s=e.filter(({header:o})=>o.class==="Purge");if(this.withhold(s),this.purgesWhileLoading?.push(...s),t&&!this.purgesWhileLoading)for(let{shown:o}of this.rows.splice(0,Math.max(
0,this.rows.length-cw)))o.remove();this.drawTop(),t?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e){for(let{commit:t,shown:n}of this.rows)e(t.position)||n.remove();this.rows=this.rows.
filter(({commit:t})=>e(t.position)),this.drawTop()}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:Vd(t,this.context)}))}withhold(e){
if(e.length!==0)for(let t of this.rows){let n=t.shown.className==="message"&&e.find(o=>Ui(o,t.commit));if(!n)continue;let s=Lf(t.commit,n.position);t.shown.replaceWith(s),t.shown=s}}async loadOlder(e){
let t=[];this.purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>mt(i)),s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.prepend(...o.map(({shown:i})=>i)),
this.rows.unshift(...o),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,
t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=n,t>e){let i=ze("older",()=>this.loadOlder(t),`Load older (${Ve(
me(t)-me(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=me(e),o=s===0n?"This is the start of the stream.":`The ${Ve(s,"commit")} b\
efore it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(W("p","floor",W("strong","",`Your floor is #${e}.`),` ${o}`))}};var lw=100,xa=class{constructor(e,t,n,s){this.kept=e;this.checks=n;let{group:o}=e;this.group=o,this.selected=o.id,this.context={me:t,checks:n,people:this.people,retract:i=>this.retract(i)},this.composer=
new fa(o.id,(i,a)=>this.send(i,a)),this.liveness=new la(n,s),this.outbox=new pa(o,{shown:i=>this.streams.get(i)?.timeline.covered??null,reveal:i=>this.streams.get(i)?.timeline.scrollToEnd(),doubtTail:()=>this.
liveness.reconnect(),setAwaited:i=>this.liveness.setAwaited(i),keepReceipt:()=>e.save()})}kept;checks;streams=new Map;people=new ma;notices=new ha;group;context;composer;outbox;liveness;selected;verifiedCommits=0;caughtUp=!1;async follow(e){
ne("hall").hidden=!1,this.composer.focus(),e.snapshot.refusals.some(s=>s&&s!=="AlreadyMember")&&this.notices.show("invite","Part of this invite is no longer good.");let t=new da(this.group,this.people),
n=new ua(this.group,()=>this.kept.save());ne("notice").after(t.root,n.root),this.liveness.watch(e);try{for await(let s of e)this.handle(s),this.liveness.handle(s),this.outbox.settle(),t.handle(s),s.kind===
"Lost"&&n.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.name,this.kept.saveSoon(),await Ud()}finally{this.liveness.end()}this.composer.close(),t.root.remove(),this.
notices.show(this.group.id,"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.
snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed you another history of it\
.");break;case"Commits":this.add(e.stream,e.commits,e.state),this.draw(e.stream);break;case"CaughtUp":this.caughtUp=!0;break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":if(t.showChain(
e.chain,n),e.chain.current.copied!==null){let s=new Date(e.chain.current.copied*1e3).toLocaleString();this.notices.show("handoff",`The group has gone on from a copy. What was saved after ${s} may be l\
ost.`);break}this.notices.show("handoff","The group was just handed to ",t.server(e.chain.current.server),". The owner and both servers signed for it.");break}}open({state:e,member:t,numbering:n}){let[
s,o]=[e.head.stream,n.position(e.head.position)],i={...t,floor:n.position(t.floor),joined:n.position(t.joined)},a=this.streams.get(s),c=a!==void 0&&a.numbering.parting(n)!==null;if(s===this.group.id&&
c&&this.people.doubtNames(),s===this.group.id&&this.people.setName(this.context.me,i.profile.name,o),a?.timeline.member.joined===i.joined){if(a.state=e,!c)return;a.timeline.keepOnly(d=>n.has(d));let h=new Ws(
this.group,s,this.people,()=>this.drawMembers());this.streams.set(s,{...a,roster:h,numbering:n}),(s===this.group.id||s===this.selected)&&h.load(o);return}a?.timeline.root.remove(),this.notices.drop(s),
s===this.selected&&dn();let f=new ya(i,this.context,async h=>{let{page:d}=await this.group.read(s,{kind:"Before",end:h,count:lw});return this.noteVerified(s,d),d});f.root.hidden=s!==this.selected,ne("\
timelines").append(f.root);let l=new Ws(this.group,s,this.people,()=>this.drawMembers()),u=a?.button??new ga(s===this.group.id?"wide":"circle",()=>this.select(s));a||ne("streams").append(u.root),this.
streams.set(s,{timeline:f,roster:l,button:u,numbering:n,state:e,unread:0}),(s===this.group.id||s===this.selected)&&l.load(o),this.drawMembers()}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),
t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"You are no longer in ",Ae(t.state.settings.name),"."),this.drawMembers())}add(e,t,n){let s=this.streams.get(e);s&&(s.state=n,this.noteVerified(
e,t),s.roster.learn(t),this.outbox.saw(t),s.timeline.append(t),this.caughtUp&&e!==this.selected&&(s.unread+=t.filter(({header:o})=>o.class==="Message").length))}noteVerified(e,t){e===this.group.id&&this.
people.learn(t),this.verifiedCommits+=t.length,this.checks.set("history","passed",`${Ve(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.composer.show(e);for(let[n,{timeline:s}]of this.
streams)s.root.hidden=n!==e;let t=this.streams.get(e);t&&(t.unread=0),t?.timeline.scrollToEnd(),t?.roster.load(t.numbering.position(t.state.head.position)),this.drawMembers();for(let n of this.streams.
keys())this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);ne("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw()}draw(e){let t=this.streams.get(e);if(!t)
return;let{state:n,unread:s}=t;if(t.button.draw(n.settings.name,s,e===this.selected),e===this.selected){let{name:o,topic:i}=n.settings;document.title=`${o} \xB7 Guildhall`,ne("title").replaceChildren(
Ae(o)),ne("subtitle").replaceChildren(`${this.selected===this.group.id?"Group":"Circle"} of ${Ve(n.members,"member")}`,...i?[" \xB7 ",Ae(i)]:[])}}send(e,t){let n=this.streams.get(e);if(!n)throw new he(
"NoAccess");this.liveness.checkHistory(),this.outbox.add(e,n.state.settings.name,t)}async retract({stream:e,position:t,entry:n}){n&&await this.group.write(e,{kind:"Retract",position:t,salt_hash:A.salt(
n.salt)})}};var ba=class{constructor(e){this.account=e;ne("restore").addEventListener("click",()=>this.restore()),ne("my-key").addEventListener("click",()=>this.open()),this.remind()}account;dialog=ne("keys");remind(){
let[e,t]=[$t().certificate!==null,ca()!==void 0],n=e?"Your key is only in this browser. Clearing its data would lose all your groups.":"You have no recovery phrase. A lost key is lost for good, and a \
thief could lock you out.",s=ze("link",()=>this.open(),e?"Save your recovery phrase":"Add a recovery phrase");ne("reminder").replaceChildren(...e&&!t?[]:[n,s])}open(){let e=ca();e?this.showWords(e):$t().
certificate?this.replace():this.add()}add(){this.show("Add a recovery phrase",["Twelve words will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{
await this.account.addPhrase(),this.open()})}showWords(e){let t=W("ol","",...e.split(" ").map(s=>W("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${location.host}. Whoe\
ver has them is you.`;this.show("Your recovery phrase",[n,t],"I have written them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",ze("l\
ink",()=>this.open(),"Show the words again")];this.show("Check your copy",[...t,If()],"Check",async n=>{await this.account.confirmSaved(n),this.dialog.close()})}replace(){let e="If a device of yours i\
s lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=ze("link",()=>this.restore(),"Replaced it on another device? Restore this one");this.show("Replace your ke\
y",[e,t,If()],"Replace my key",async n=>{await this.account.replaceKey(n),location.reload()})}restore(){let e=`If ${location.host} is your home, the phrase brings back your key and your groups.`;this.
show("Restore from your phrase",[e,If()],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){let[o,i]=[W("p",""),W("button","",n)];[o.role,i.type,this.dialog.ariaLabel]=
["alert","submit",e];let a=ze("link",()=>this.dialog.close(),"Not now"),c=W("form","",W("h1","",e),...t,o,i,a);c.addEventListener("submit",async f=>{f.preventDefault(),[i.disabled,o.textContent]=[!0,""],
await s(c.querySelector("textarea")?.value??"").catch(l=>o.append(qr(l))),i.disabled=!1,this.remind()}),this.dialog.replaceChildren(c),this.dialog.onclose=()=>this.dialog.open||c.remove(),this.dialog.
open||this.dialog.showModal(),(c.querySelector("textarea")??i).focus()}};function If(){let r={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"};return W("label","","Recovery ph\
rase",Object.assign(W("textarea",""),r))}var nr=new sa;async function uw(){let r=await fetch("v1/server");if(!r.ok)throw new Error("this server does not say who it is");return r.json()}function Gd(r,e){let t=W("strong","",Ae(oa()||"You"));t.
dataset.key=r.public,ne("me").replaceChildren(t,W("small","",jr(r.public)," at home on ",Ae(e.name)))}async function Xd(r,e,t,n,s){let o=new zs(e),i=o.client(t);jd(t),Gd(r,e);let a=new Yn(i,n),{group:c}=a;
c.clearCursors(),nr.set("invite","passed",jr(n),s?" from your invite":" from your last visit");let f=()=>o.register(i),l=async()=>(nr.set("chain","running","Asking your home"),await f(),nr.showChain(await c.
locate(s??void 0),c),nr.set("snapshot","running",s?"Joining":"Resuming"),s?c.join(s):c.resume());try{let u=await es(l,h=>mt(h instanceof xt?h:"this group cannot be reached. The page keeps trying"));dn(),
Fd(),o.list(i,c).catch(()=>{}),history.replaceState(null,"",`#${n}`),ne("welcome").hidden=!0,await new xa(a,r.public,nr,f).follow(u)}catch(u){throw u instanceof Pe&&a.save(),u}}function Yd(r){nr.failRunning(),
ne("hall").hidden||nr.set("tail","failed","Stopped"),mt(r)}function Wd(r,e,t){let n=ne("invite"),s=ne("name"),o=ne("join-button");ne("welcome").hidden=!1,s.value=oa();let i=hn().map(c=>Object.assign(W(
"a","","Return to ",Ae(c.name)),{href:`#${c.id}`}));if(ne("groups").replaceChildren(...i.map(c=>W("li","",c))),ne("join").addEventListener("submit",async c=>{c.preventDefault(),dn(),o.disabled=!0;try{
let f=Hn(n.value);await Xd(r,e,s.value.trim(),f.group,f)}catch(f){ne("invite-field").hidden=!1,Yd(f)}o.disabled=!1}),!t)return;nr.set("invite","running");let a=Hn(t);nr.set("invite","passed",jr(a.group),
" from your invite"),n.value=t,ne("invite-field").hidden=!0,ne("greeting").textContent="You are invited",s.focus()}function hw(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.
fromCharCode(Number.parseInt(e,16)))}async function dw(){addEventListener("hashchange",()=>location.reload()),Nd();let r=$t(),e=await uw();Gd(r,e),new ba(new zs(e));let t=hw();if(!hn().some(({id:n})=>n===
t))return Wd(r,e,t);try{await Xd(r,e,oa(),t,null)}catch(n){if(!(n instanceof he&&ne("hall").hidden))throw n;nr.set("snapshot","waiting","Refused"),mt(n),Wd(r,e,"")}}dw().catch(Yd);
/*! Bundled license information:

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
